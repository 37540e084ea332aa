// What a check found, summed over heaps.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "history/event.hpp"

namespace farheap::chaos {

enum class Violation : std::uint8_t {
  kStaleRead,   // P2: a value that had been overwritten before the read began.
  kLostSave,    // P1, P3: after a restart, older than what was saved or fetched.
  kLostUpdate,  // Two atomic updates started from one value.
  kTornValue,   // Bytes that nobody wrote to this key.
  kDanglingPointer,
  kReusedId,
  kFencedOwnerSaved,
  kWronglyFenced,
  kDataLost,  // While a copy still existed.
  kUnexpectedError,
  kSlowMiss,     // P5
  kSlowFlush,    // It outlasted the timeout.
  kUnavailable,  // A call timed out though at most one thing had failed.
  kHang,
  kCrash,
  kLocalWait,      // P5: a local object's access waited.
  kWrongFront,     // A saved pop was undone, or an element went with no pop.
  kEarlyPoolFull,  // P4
  kCopiesDiffer,   // P1
  kLeak,
  kStolenHeap,  // An open succeeded beside an owner that lives.
  kSharedWriteGuard,
  kExpiredValue,
  kUnfencedOwner,  // A call was served after another owner's open had returned.
  kForkedChild,    // It was not refused, or it hung, crashed or could not use a heap of its own.
  kOverLimit,      // The pool holds more than leaves room for a repair.
};

std::string_view name_of(Violation violation);

struct Report {
  /// Several threads may add at once.
  void add(Violation violation, std::string_view detail);
  /// Adds what a check of histories found.
  void merge(const Report& other);
  std::uint64_t violations() const;
  /// One line.
  std::string json() const;

  std::map<Violation, std::uint64_t> counts;
  /// The first few of each kind.
  std::vector<std::string> examples;

  std::uint64_t faults = 0;
  std::uint64_t operations = 0;
  /// The most calls that one owner ended in one second.
  std::uint64_t peak_operations_per_s = 0;
  std::map<Container, std::uint64_t> container_operations;
  std::map<Outcome, std::uint64_t> errors;
  std::uint64_t opens = 0;
  std::uint64_t flushes = 0;
  /// Calls that showed a key to be saved without a flush.
  std::uint64_t evictions = 0;
  /// Reads whose answer came from an earlier owner.
  std::uint64_t reads_across_restarts = 0;
  /// Calls that a deposed owner began after its successor's open, and that were refused.
  std::uint64_t fenced_calls = 0;
  /// Times that an owner forked its round of children.
  std::uint64_t forks = 0;
  std::uint64_t handovers = 0;
  std::uint64_t published_versions = 0;
  /// Answers that their readers found right.
  std::uint64_t published_reads = 0;
  /// Zero if the servers ran under no limit.
  std::uint64_t server_limit_bytes = 0;
  std::uint64_t server_peak_bytes = 0;
  /// These leave out time in episodes that excuse delay.
  WallTime longest_miss_us = 0;
  WallTime longest_flush_us = 0;
  WallTime longest_open_us = 0;
  /// Whatever the faults.
  std::uint64_t longest_local_wait_ms = 0;
};

}  // namespace farheap::chaos
