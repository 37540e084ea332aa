// What a server's files hold. docs/internals/disk-format.md describes it, and every later release
// reads it.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/extent.hpp"
#include "protocol/heap_record.hpp"

namespace farheap::server::disk_format {

inline constexpr std::uint32_t kVersion = 1;

/// Numbers the entries of the log, and apart from it those of each checkpoint, from 1.
using Position = std::uint64_t;

struct Identity {
  protocol::ServerId server = 0;
  /// Starts every checksum. No client knows it, so no stored value can pass for an entry.
  std::uint32_t salt = 0;
  FARHEAP_FIELDS(server, salt)
};

struct CopyName {
  protocol::HeapId heap = 0;
  protocol::ShardIndex shard = 0;

  auto operator<=>(const CopyName&) const = default;
  FARHEAP_FIELDS(heap, shard)
};

// ---- Files ----

inline constexpr const char* kIdentityFile = "identity";
inline constexpr std::string_view kUnfinishedSuffix = ".part";
inline constexpr const char* kDamagedSuffix = ".damaged";

std::string encode_identity(const Identity& identity);
/// Throws `InvalidArgument` if the file is damaged, or of a later version.
Identity decode_identity(std::string_view file);

std::string segment_file(Position first);
std::optional<Position> parse_segment_file(const std::string& file);

/// An empty file, whose name says that the log has been synced through that entry.
std::string mark_file(Position through);
std::optional<Position> parse_mark_file(const std::string& file);

struct CheckpointName {
  CopyName copy;
  Position last = 0;  // The copy's last entry before the checkpoint began.

  std::string file() const;
  static std::optional<CheckpointName> parse(const std::string& file);
};

// ---- Batches and entries ----

inline constexpr std::uint32_t kBatchMagic = 0x31424846;  // "FHB1"

struct BatchHeader {
  static constexpr std::size_t kBytes = 32;

  std::uint32_t checksum = 0;  // Of the rest of the header.
  std::uint32_t magic = kBatchMagic;
  Position first = 0;
  std::uint64_t count = 0;
  std::uint64_t bytes = 0;  // With the header, and without the padding.
  FARHEAP_FIELDS(checksum, magic, first, count, bytes)
};

enum class Kind : std::uint8_t {
  // Of the server or of a heap. The last of each kind counts.
  kRoll,
  kAllowance,
  kRecord,
  kNotice,  // That of heap zero is a flag: damage may have taken records.
  kCensus,
  // Of a copy.
  kAdopted,
  kEnded,
  kMerged,
  kHeld,
  kKept,
  kStray,
  kRemoved,
  kSeen,
  kPulledWithoutUndo,
  kExtent,
  // The first and the last of a checkpoint.
  kCheckpointStart,
  kCheckpointEnd,
  kLast = kCheckpointEnd,
};

struct EntryHeader {
  static constexpr std::size_t kBytes = 37;

  std::uint32_t checksum = 0;  // Of the rest of the entry.
  std::uint32_t body_bytes = 0;
  Position number = 0;
  Position previous = 0;  // The same copy's entry before this. Zero starts the copy from empty.
  CopyName copy;
  Kind kind = Kind::kRoll;
  FARHEAP_FIELDS(checksum, body_bytes, number, previous, copy, kind)
};
static_assert(sizeof(protocol::ShardIndex) == 4);

struct Entry : EntryHeader {
  std::string_view body;
};

// ---- Bodies ----

struct CountedCopy {
  CopyName copy;
  Position last = 0;
  FARHEAP_FIELDS(copy, last)
};
/// Every copy that is held, in order.
using Census = std::vector<CountedCopy>;

/// One shard's part of a record.
struct Adopted {
  protocol::Epoch record_epoch = 0;
  protocol::Epoch previous_epoch = 0;
  protocol::Epoch owner_epoch = 0;
  protocol::Shard shard;
  FARHEAP_FIELDS(record_epoch, previous_epoch, owner_epoch, shard)
};

using ExtentWords = std::array<std::uint64_t, sizeof(protocol::Extent) / sizeof(std::uint64_t)>;

/// The words of a copy's extent that differ from the last one logged, after a bit for each.
class ExtentChange {
 public:
  explicit ExtentChange(const protocol::Extent& from = {}, const protocol::Extent& to = {});
  std::string_view bytes() const { return {bytes_.data(), size_}; }
  [[nodiscard]] static bool apply(protocol::WireReader& reader, protocol::Extent& extent);

 private:
  using Mask = std::uint32_t;

  std::array<char, sizeof(Mask) + sizeof(ExtentWords)> bytes_{};
  std::size_t size_ = 0;
};

/// An `ExtentChange` follows it, and then objects.
struct Merged {
  enum class Cause : std::uint8_t { kOwner, kFill, kForce, kLast = kForce };

  Cause cause = Cause::kOwner;
  protocol::Version saved;
  std::int64_t undo_bytes = 0;  // The room that there was for what they replace.
  FARHEAP_FIELDS(cause, saved, undo_bytes)
};

struct Removed {
  protocol::ContainerId container = 0;
  std::uint64_t first_hash = 0;
  std::uint64_t last_hash = 0;
  protocol::Version version;
  FARHEAP_FIELDS(container, first_hash, last_hash, version)
};

struct Seen {
  protocol::Epoch owner_epoch = 0;
  protocol::Epoch shard_epoch = 0;
  std::uint64_t number = 0;
  FARHEAP_FIELDS(owner_epoch, shard_epoch, number)
};

/// What a copy knows besides its objects and its tail.
struct Marks {
  protocol::Version saved;
  protocol::Version newest;
  protocol::Version seen_by_all;
  protocol::Version no_undo_through;
  protocol::Version pulled_unsaved_through;
  bool restored_stand_ins = false;
  FARHEAP_FIELDS(saved, newest, seen_by_all, no_undo_through, pulled_unsaved_through,
                 restored_stand_ins)
};

struct CheckpointStart {
  Adopted adopted;
  Marks marks;
  protocol::Extent extent;  // Words that the entry ends before are zero.

  void put_to(protocol::WireWriter& out) const;
  [[nodiscard]] bool get_from(protocol::WireReader& in);
};

struct CheckpointEnd {
  Position last = 0;     // As in the file's name.
  Position through = 0;  // It may show any of the log up to here.
  FARHEAP_FIELDS(last, through)
};

}  // namespace farheap::server::disk_format
