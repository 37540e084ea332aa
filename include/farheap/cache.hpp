// A far key-value cache with one byte capacity for its local and remote entries together.
//
// An entry leaves when it is erased, when it expires, or by this policy. Entries wait in line in
// the order that they were added. When a store needs room, the first in line is dropped, unless it
// has been read or overwritten since its last turn, in which case it goes to the back. At most
// 1,024 in a row are spared in that way.
//
// A remote entry costs no local memory. Every call is thread-safe
// and atomic for its key.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "farheap/codec.hpp"
#include "farheap/detail/cache_core.hpp"
#include "farheap/detail/cache_replacement.hpp"
#include "farheap/detail/container_handle.hpp"
#include "farheap/detail/handle.hpp"
#include "farheap/detail/key_checks.hpp"
#include "farheap/detail/key_equality.hpp"
#include "farheap/detail/map_parts.hpp"
#include "farheap/detail/optional_copy.hpp"
#include "farheap/detail/stray_keys.hpp"
#include "farheap/detail/typed_bytes.hpp"

namespace farheap {

template <StorableKey K, Storable V>
class Cache {
 public:
  using key_type = K;
  using mapped_type = V;
  /// `const K&`, or a view for strings and vectors. `Value` likewise.
  using Key = typename Stored<K>::In;
  using Value = typename Stored<V>::In;

  /// An empty handle, to assign to. Its calls throw `UsageError`.
  Cache() = default;
  FARHEAP_CONTAINER_HANDLE(Cache)  // Pass a reference, or share(), which shares the data.
  /// Get one from `Heap::root` or `Heap::temporary`. The newest handle sets the capacity for all,
  /// and stores reach a lower one a little at a time. `lifetime` is this handle's default.
  Cache(ObjectSpace space, std::uint64_t capacity_bytes, TimeToLive lifetime = std::nullopt)
      : space_(std::move(space)),
        core_(detail::CacheCore::open(space_, capacity_bytes, detail::claims_lister<V>())),
        lifetime_(lifetime) {
    static_assert(!detail::HoldsClaims<K>, "a key cannot own an object; use a Ptr");
    detail::require_equality_of_bytes<K>();
  }
  static void drop_values(const ObjectSpace& space)
    requires detail::HoldsClaims<V>
  {
    Cache(space, UINT64_MAX).core_->drop_all();
  }
  static void check_stored(const ObjectSpace& space) {
    detail::if_bytes_may_differ<K>(space, [&] {
      // Such keys may differ through no change of the program's.
      if (detail::may_have_stray_bytes<K>()) return;
      detail::check_cache_keys(space, &detail::keeps_bytes<K>);
    });
  }
  static std::string type_tag() {
    return "Cache<" + farheap::type_tag<K>() + "," + farheap::type_tag<V>() + ">";
  }

  detail::CopyIfFound<V> get(Key key) const {
    std::string scratch;
    return detail::try_load<V>(
        [&](Take take) { core_->get(detail::bytes_of_key<K>(key, scratch), take); });
  }
  /// Does not count as a use.
  bool contains(Key key) const {
    std::string scratch;
    return core_->contains(detail::bytes_of_key<K>(key, scratch));
  }
  /// On a miss, stores and returns `compute()`. It runs once for concurrent callers, who all get
  /// its result or its exception. It holds no guard and may use the cache, but not for its own key.
  /// If the key is stored or erased meanwhile, the result is returned but not stored.
  template <class Compute>
  detail::ConstCopy<V> get_or_compute(Key key, Compute compute, TimeToLive lifetime) {
    const auto get_or = [&](auto encoded, detail::CacheCore::Replacement* replacement) {
      std::string scratch;
      return detail::load<V>([&](Take take) {
        core_->get_or_compute(detail::bytes_of_key<K>(key, scratch), encoded, lifetime, take,
                              replacement);
      });
    };
    if constexpr (detail::HoldsClaims<V>) {
      detail::OwningReplacement<V> replacement(space_);
      return get_or([&] { return replacement.prepare(V(compute())); }, &replacement);
    } else {
      const auto encoded = [&] {
        const V value = compute();
        std::string scratch;
        return std::string(Stored<V>::bytes(value, scratch));
      };
      return get_or(encoded, nullptr);
    }
  }
  template <class Compute>
  detail::ConstCopy<V> get_or_compute(Key key, Compute compute) {
    return get_or_compute(key, std::move(compute), lifetime_);
  }
  /// Starts fetching the remote keys in shared packets. It speeds up stores as well as reads.
  void prefetch(std::span<const K> keys) const {
    std::string scratch;
    auto at = keys.begin();
    core_->prefetch([&]() -> std::optional<std::string_view> {
      if (at == keys.end()) return std::nullopt;
      return detail::bytes_of_key<K>(*at++, scratch);
    });
  }

  /// Throws `InvalidArgument` if the entry alone is over the capacity.
  void put(Key key, Value value, TimeToLive lifetime) {
    std::string key_scratch;
    const std::string_view key_bytes = detail::bytes_of_key<K>(key, key_scratch);
    if constexpr (detail::HoldsClaims<V>) {
      detail::OwningReplacement<V> replacement(space_);
      core_->put(key_bytes, replacement.prepare(value), lifetime, &replacement);
    } else {
      std::string value_scratch;
      core_->put(key_bytes, Stored<V>::bytes(value, value_scratch), lifetime, nullptr);
    }
  }
  void put(Key key, Value value) { put(key, value, lifetime_); }
  void put(Key key, V&& value, TimeToLive lifetime)
    requires detail::HoldsClaims<V>
  {
    put(key, *detail::Expiring(value), lifetime);
  }
  void put(Key key, V&& value)
    requires detail::HoldsClaims<V>
  {
    put(key, std::move(value), lifetime_);
  }
  /// Returns whether the key had an entry that had not expired.
  bool erase(Key key) {
    std::string scratch;
    return core_->erase(detail::bytes_of_key<K>(key, scratch));
  }
  /// These two visit every entry. `clear` drops those that were stored before it began, at one
  /// instant. If the pool is out of reach it frees them later, and the totals wait for that.
  void erase_expired() { core_->erase_expired(); }
  void clear() { core_->clear(space_); }

  /// An expired entry counts until its turn comes, or `erase_expired()`.
  bool empty() const { return core_->empty(); }
  /// These two are exact, so they wait to learn what recent puts over remote keys have replaced,
  /// and after a crash they count the entries that stores have not yet counted.
  std::uint64_t size() const { return core_->size(); }
  /// Keys, values, and `kCacheEntryOverheadBytes` for each entry.
  std::uint64_t used_bytes() const { return core_->used_bytes(); }
  std::uint64_t capacity_bytes() const { return core_->capacity_bytes(); }

 private:
  using Take = detail::CacheCore::Take;

  detail::ContainerSpace space_;
  detail::Handle<detail::CacheCore> core_;
  TimeToLive lifetime_;
};

}  // namespace farheap
