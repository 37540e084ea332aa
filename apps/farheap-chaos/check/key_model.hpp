// The values that one key may hold, as far as one owner's calls can tell.
//
// Calls overlap, so several versions may be current. A version is known to be overwritten once a
// call that began after it took effect has ended with another value. Nothing may read it after
// that, and once a save that began after that succeeds, no restart may bring it back either.
#pragma once

#include <optional>
#include <vector>

#include "check/report.hpp"
#include "history/event.hpp"

namespace farheap::chaos {

class KeyModel {
 public:
  void begin_write(Position began, bool erases);
  void end_write(Position began, Position ended);
  /// The write has ended, and may or may not have taken effect.
  void end_doubtful_write(Position began, Position ended);
  /// The write threw or declined, so nothing may ever see it.
  void cancel_write(Position began);
  /// A read that saw `seen`, or with `replaces` the first half of an atomic update.
  std::optional<Violation> observe(Token seen, Position began, Position ended, bool replaces);
  /// A call that began at `began` has shown the key to be saved.
  void saved(Position began);

  /// Drops what neither a call that began at `oldest_call` or later, nor a restart, may see.
  void forget(Position oldest_call, Position flushed);
  /// Becomes what the next owner may find. Its open ended at `fence`, and the last flush that
  /// succeeded began at `flushed`. False if a write that began after the fence counted as saved.
  bool hand_over(Position flushed, Position fence);

 private:
  struct Version {
    Position began = 0;
    /// Since when the key may have been like this: erasing an absent key changes nothing.
    Position since = 0;
    /// By when it had taken effect.
    Position effective = kNever;
    Position overwritten = kNever;
    bool absent = false;
    /// From an earlier owner. The first such version that a read sees rules out the others.
    bool inherited = false;
    bool replaced = false;
  };

  template <class Visit>
  void for_each_readable(Position began, Visit visit);
  template <class Test>
  void overwrite(Position ended, Test test);
  void overwrite_others(std::optional<Position> kept, Position began, Position ended);
  void rule_out_other_inheritance(Position kept);

  std::vector<Version> current_{{.effective = 0, .absent = true, .inherited = true}};
  /// In the order in which they were overwritten.
  std::vector<Version> past_;
  Position saved_ = 0;
  /// Set by a violation, so that one fault is reported once for each key.
  bool broken_ = false;
};

}  // namespace farheap::chaos
