// The untyped core of `Cache`, whose header describes the behaviour.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "farheap/detail/claims.hpp"
#include "farheap/duration.hpp"
#include "farheap/function_ref.hpp"
#include "farheap/object_space.hpp"

namespace farheap {

/// What each cache entry counts against the capacity besides its key and its value.
inline constexpr std::uint64_t kCacheEntryOverheadBytes = 80;

/// How long a cache entry lasts from when it is stored. Without a value, it never expires.
using TimeToLive = std::optional<Milliseconds>;

namespace detail {

class CacheCore {
 public:
  using Take = FunctionRef<void(std::string_view)>;

  /// Follows the store of a value that owns objects. Both calls run under the entry's write pin.
  class Replacement {  // NOLINT(*-special-member-functions)
   public:
    virtual ~Replacement() = default;
    /// Before each attempt. It may throw, and the cache is then as it was.
    virtual void begin(std::optional<std::string_view> old_value) = 0;
    virtual void commit() = 0;
  };

  /// `list_claims` is null unless values own objects. Then each store must have a `Replacement`.
  static std::shared_ptr<CacheCore> open(const ObjectSpace& space, std::uint64_t capacity_bytes,
                                         ListClaims list_claims);

  CacheCore() = default;
  CacheCore(const CacheCore&) = delete;
  CacheCore& operator=(const CacheCore&) = delete;
  virtual ~CacheCore() = default;

  /// Calls `take` if the key has a live entry.
  virtual void get(std::string_view key, Take take) = 0;
  virtual bool contains(std::string_view key) const = 0;
  virtual void get_or_compute(std::string_view key, FunctionRef<std::string()> compute,
                              TimeToLive lifetime, Take take, Replacement* replacement) = 0;
  /// Starts fetching the key that each call of `next` gives, until it gives none.
  virtual void prefetch(FunctionRef<std::optional<std::string_view>()> next) const = 0;
  virtual void put(std::string_view key, std::string_view value, TimeToLive lifetime,
                   Replacement* replacement) = 0;
  virtual bool erase(std::string_view key) = 0;
  virtual void erase_expired() = 0;
  virtual void clear(const ObjectSpace& handle) = 0;
  /// For a cache that is about to go, so nothing may be left to the background.
  virtual void drop_all() = 0;

  virtual bool empty() = 0;
  virtual std::uint64_t size() = 0;
  virtual std::uint64_t used_bytes() = 0;
  virtual std::uint64_t capacity_bytes() const = 0;
};

}  // namespace detail
}  // namespace farheap
