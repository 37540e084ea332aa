#include "runtime/heap/write_visit.hpp"

#include <utility>

namespace farheap::runtime {

void WriteVisit::begin() {
  if (pin_.table_ == nullptr) return;
  PinTable& own = Scheduler::pins();
  const std::optional<PinTable::Pin> borrowed = pin_.table_->lend_write(pin_.slot_, own);
  is_revoked_ = !borrowed;
  if (is_revoked_) return;
  own.begin_unpinned_write();  // So that no action runs before both tables are in order.
  home_ = std::exchange(pin_.table_, &own);
  home_slot_ = std::exchange(pin_.slot_, *borrowed);
}

void WriteVisit::end() {
  PinTable& own = Scheduler::pins();
  if (pin_.table_ == nullptr) {
    home_->end_lent_write(home_slot_, own);
  } else {
    home_->return_write(home_slot_, own, std::exchange(pin_.slot_, home_slot_), pin_.is_guard_);
    pin_.table_ = home_;
  }
  own.end_unpinned_write();
}

}  // namespace farheap::runtime
