// Whether an answer about a key may still be used. Every path by which a value comes from the pool
// asks `is_fresh`, just before the value becomes an entry or is shown to the program.
//
// A key changes in two ways only. A write, an erasure, a free and a group all go through its entry,
// which takes the key's slot and stays until the pool has the change. A drop changes every key at
// once, and the pool hears of it later.
#pragma once

#include <cstdint>

#include "base/clock.hpp"
#include "runtime/interface/departures.hpp"
#include "runtime/interface/drop_gate.hpp"

namespace farheap::runtime {

/// What is known of an answer.
struct Provenance {
  /// What the key's slot in the index shows now.
  enum class Slot : std::uint8_t {
    kTaken,   ///< An entry, or another fetch, may have had it since.
    kHeld,    ///< The answer's own fetch has had it all the time.
    kEmpty,   ///< The key has no entry, and `departures` says whether it has had one.
    kUnused,  ///< The key has no entry, and nothing of the container has been saved since.
  };

  /// No later than the request.
  Instant asked;
  Slot slot;
  /// It says "absent", and the pool was not asked.
  bool is_ruled_out = false;
  /// These two are for `Slot::kEmpty`.
  const Departures* departures = nullptr;
  std::uint64_t hash = 0;
};

[[gnu::always_inline]] inline bool is_fresh(const Provenance& answer, const DropGate& drops) {
  using Slot = Provenance::Slot;
  if (answer.slot == Slot::kTaken) return false;
  if (answer.slot == Slot::kEmpty && answer.departures->may_have_left(answer.hash, answer.asked))
    return false;
  return drops.were_all_made_before(answer.asked) &&
         (answer.is_ruled_out || drops.were_all_saved_before(answer.asked));
}

}  // namespace farheap::runtime
