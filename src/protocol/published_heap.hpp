// A *published* heap is one version of a public name. It never changes, and has readers in place of
// an owner.
//
// Its record has a reserved name, which no program could have chosen and no leader of 0.6 opens.
// The highest version of a name is the current one. The invariants:
//
// - When it is published, every write is saved, and the record names no copy that may have missed
//   one. So every complete copy is right for ever, and an old record does a reader no harm.
// - The edit that renames it raises the owner epoch, and no later edit gives it an owner.
// - A reader greets servers with that epoch and no token. They let it read and mend, and no more.
//   With a read-only key, no byte that it sends is stored: its `Mend` only reports the damage.
// - A reader reports no server, so it moves no shard.
// - The pool removes a version by itself only if it is not the current one, and has no lease.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/client_control.hpp"

namespace farheap::protocol {

inline constexpr std::string_view kPublishedPrefix = "published\t";

struct PublishedName {
  std::string name;
  std::uint64_t version = 0;

  /// Empty unless that is the name in a published heap's record.
  static std::optional<PublishedName> in(std::string_view stored);
  /// The same for what `shown()` gives.
  static std::optional<PublishedName> parse(std::string_view shown);
  /// What the stored names of all its versions start with.
  static std::string prefix_of(std::string_view name);
  std::string stored() const;
  /// For people, as in "rates@3".
  std::string shown() const;
};

inline bool is_published(const HeapRecord& record) {
  return record.name.starts_with(kPublishedPrefix);
}
/// Any heap's name, for people.
std::string shown_name(const HeapRecord& record);

/// The least number of servers that a version is spread over. Zero if it lies as any heap does.
/// The owner's label holds it, since a record's layout is fixed.
std::uint32_t published_width(const HeapRecord& record);
/// Gives the record its label as a published heap's.
void set_published_width(HeapRecord& record, std::uint32_t width);

struct Publication {
  std::string name;
  std::uint32_t read_width = 0;  // Zero for that of the current version.
};

/// Closes the heap for ever, as the next version of that name. Every write must be saved. The
/// answer has the record, and is `kRetry` while a shard is under repair.
struct PublishHeap {
  std::uint64_t request = 0;
  Ownership owner;
  std::string name;
  std::uint32_t read_width = 0;
  FARHEAP_MESSAGE(64, field<1>(request), field<2>(owner), field<3>(name), field<4>(read_width))
};

struct ReaderName {
  std::uint64_t token = 0;  // Random.
  std::string label;        // Such as "host:pid", for operators.
  FARHEAP_NUMBERED_FIELDS(field<1>(token), field<2>(label))
};

/// Fetches the record of the current version, and starts a lease on it.
struct OpenPublished {
  std::uint64_t request = 0;
  std::string name;
  ReaderName reader;
  /// If this heap is the current version, the answer is `kInUse`.
  HeapId other_than = 0;
  FARHEAP_MESSAGE(65, field<1>(request), field<2>(name), field<3>(reader), field<4>(other_than))
};

/// Keeps a version from being removed. The answer has the record, if there is a later one than the
/// reader's. It is `kFenced` once the version has been removed.
struct RenewLease {
  static constexpr std::chrono::seconds kInterval{10};
  /// Counted only while the leader could hear a renewal.
  static constexpr std::chrono::seconds kLeaseTime{60};

  std::uint64_t request = 0;
  HeapId heap = 0;
  ReaderName reader;
  Epoch record_epoch = 0;
  bool is_leaving = false;  // It ends the lease instead.
  FARHEAP_MESSAGE(66, field<1>(request), field<2>(heap), field<3>(reader), field<4>(record_epoch),
                  field<5>(is_leaving))
};

}  // namespace farheap::protocol
