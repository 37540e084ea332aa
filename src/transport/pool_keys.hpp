// What a pool's secret file says: which keys open the pool. docs/operating/security.md gives its
// format.
//
// A rotation is a series of steps, and nodes that are one step apart can always reach each other.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "transport/credentials.hpp"
#include "transport/key_news.hpp"

namespace farheap::transport {

/// Each `tenant` is an `Identity::key_name`, and is empty for the pool's secret. Whatever fails
/// throws InvalidArgument.
class PoolKeys {
 public:
  /// Of a pool that has never rotated.
  explicit PoolKeys(const Credentials& secret) : first_(secret), newest_(secret) {}
  static PoolKeys parse(std::string_view text);
  static PoolKeys load(const std::filesystem::path& path);
  std::string to_text() const;
  /// A crash leaves the old file or the new one.
  void replace(const std::filesystem::path& path) const;

  std::uint64_t step() const { return step_; }
  /// Tells files apart, and reveals no key.
  std::string fingerprint() const;
  /// The secret that nodes and operators prove.
  const Credentials& in_use() const { return old_ && !is_switched_ ? *old_ : newest_; }
  /// The pool's first secret, which names its notes for good.
  const Credentials& first() const { return first_; }
  /// Every key that works, the newest first.
  std::vector<Credentials> accepted(std::string_view tenant) const;
  bool accepts(std::string_view tenant, std::string_view key_fingerprint) const;
  Credentials newest_key(std::string_view tenant) const;
  /// A tenant's key that also works on nodes that are a step behind.
  Credentials settled_key(std::string_view tenant) const;
  std::vector<std::string> rotating() const;

  /// The steps: accept a new key too, prove the new secret, and refuse the old key.
  PoolKeys rotated(const std::string& tenant) const;
  PoolKeys switched() const;
  PoolKeys retired(const std::string& tenant) const;

  KeyStep describe() const;
  /// What works at a later step, as far as these secrets reach. It must not be written to a file.
  PoolKeys following(const KeyStep& later) const;

 private:
  Generations generations_of(std::string_view tenant) const;
  bool is_rotating(std::string_view tenant) const;
  PoolKeys next_step() const;
  std::string body() const;

  std::uint64_t step_ = 0;
  Credentials first_;
  Credentials newest_;
  std::optional<Credentials> old_;
  bool is_switched_ = false;
  bool is_outlived_ = false;  // A later step has retired even the newest secret.
  std::map<std::string, Generations, std::less<>> tenants_;
};

/// "the pool's secret", or "tenant NAME's key".
std::string name_of_key(std::string_view tenant);

}  // namespace farheap::transport
