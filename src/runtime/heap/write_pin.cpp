// The public write pin.
#include "farheap/errors.hpp"
#include "farheap/pin.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/heap/hit.hpp"
#include "runtime/heap/write_visit.hpp"
#include "runtime/memory/abandoned_pins.hpp"

namespace farheap {
namespace {

// One of the program's calls on a write pin.
class PinCall : runtime::WriteVisit {
 public:
  explicit PinCall(detail::WritePinState& pin) : WriteVisit(pin) {
    if (is_revoked()) [[unlikely]]
      throw UsageError("this write guard was given up at the exit, since others needed its object");
  }
};

}  // namespace

runtime::Space& unwrap(const WritePin& held) { return *held.space_; }

runtime::CoreSpace& WritePin::open_space() const {
  if (table_ == nullptr) detail::throw_empty_handle();
  space_->check_open();
  return *space_;
}

void WritePin::become_guard() noexcept {
  const runtime::WriteVisit visit(*this);
  is_guard_ = true;
}

detail::DuringCallback::DuringCallback(WritePin& pin) noexcept : pin_(pin) {
  const runtime::WriteVisit visit(pin_);
  pin_.table_->set_in_callback(pin_.slot_, true);
  pin_.is_guard_ = true;
}

// An exit may have let go of the pin.
detail::DuringCallback::~DuringCallback() {
  const runtime::WriteVisit visit(pin_);
  if (pin_.is_held() && !visit.is_revoked()) pin_.table_->set_in_callback(pin_.slot_, false);
  pin_.is_guard_ = false;
}

void WritePin::copy_old_value() {
  if (table_ == nullptr) return;
  const PinCall call(*this);
  is_guard_ = true;
  space_->keep_old_value(*this);
}

[[gnu::flatten]] void WritePin::begin_undoable_change() {
  if (table_ == nullptr) return;
  const PinCall call(*this);
  is_guard_ = true;
  if (kept_ != Kept::kAll) space_->keep_old_value(*this);
  if (exists_) mark_changed();
}

void WritePin::keep_old_size() {
  if (table_ == nullptr || kept_ != Kept::kNothing) return;
  const PinCall call(*this);
  is_guard_ = true;
  space_->keep_old_size(*this);
}

void WritePin::begin_change() {
  const PinCall call(*this);
  mark_changed();
}

void WritePin::mark_changed() noexcept {
  changed_ = true;
  if (table_ == nullptr) return;
  table_->note_change(slot_);
  space_->tell_change_watches(table_->entry(slot_));
}

void WritePin::assign(std::string_view value) {
  const PinCall call(*this);
  open_space().resize(*this, value.size(), value);
}

void WritePin::resize(std::size_t size_bytes) {
  const PinCall call(*this);
  open_space().resize(*this, size_bytes, view().substr(0, size_bytes));
}

void WritePin::erase() {
  const PinCall call(*this);
  open_space().erase(*this);
}

void WritePin::save_first() {
  const PinCall call(*this);
  open_space().wait_for_outbox();
  space_->save_first(*this);
}

void WritePin::erase_last() {
  const PinCall call(*this);
  open_space().erase_last(*this);
}

void WritePin::release() noexcept {
  const runtime::WriteVisit visit(*this);
  if (!visit.is_revoked()) [[likely]] {
    space_->end_write(*this);
  } else {
    if (changed_) runtime::AbandonedPins::note_lost_write();
    table_ = nullptr;
  }
  bytes_ = {};
}

}  // namespace farheap
