// One call on a write pin, by any thread or task. If another took the pin, it is the caller's own
// for that long, so the rest of the runtime meets only pins that are at home.
#pragma once

#include "farheap/pin.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {

class WriteVisit {
 public:
  explicit WriteVisit(detail::WritePinState& pin) : pin_(pin) {
    if (pin.table_ != running_caller) [[unlikely]] {
      begin();
    } else if (is_held_guard()) {
      pin.table_->begin_call(pin.slot_);
    }
  }
  WriteVisit(const WriteVisit&) = delete;
  WriteVisit& operator=(const WriteVisit&) = delete;
  ~WriteVisit() {
    if (home_ != nullptr) [[unlikely]] {
      end();
    } else if (is_held_guard() && !is_revoked_) {
      pin_.table_->end_call(pin_.slot_);
    }
  }

  /// The pin was given up at the exit, and must not be used.
  bool is_revoked() const { return is_revoked_; }

 private:
  bool is_held_guard() const { return pin_.is_guard_ && pin_.table_ != nullptr; }
  void begin();
  void end();

  detail::WritePinState& pin_;
  PinTable* home_ = nullptr;
  PinTable::Pin home_slot_ = 0;
  bool is_revoked_ = false;
};

}  // namespace farheap::runtime
