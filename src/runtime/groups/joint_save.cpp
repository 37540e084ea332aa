#include "runtime/groups/joint_save.hpp"

#include <fmt/core.h>

#include <utility>

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {

JointSave::JointSave(Space& a, Space& b, std::string_view header)
    : heap_(a.is_flushed() && b.is_flushed() ? &a.heap() : nullptr),
      spaces_{&a, &a == &b ? nullptr : &b},
      header_(header) {
  if (heap_ == nullptr || heap_ == &b.heap()) return;
  throw UsageError(
      "elements of two heaps cannot be swapped, since a crash could lose one; copy them, and flush "
      "each heap in the order that suits the program");
}

bool JointSave::is_too_large() const {
  return is_needed() && bytes_ > heap_->catalog().groups().most_bytes();
}

bool JointSave::try_admit(const Pins& pins) {
  constexpr std::size_t kBytesForHeadersAndMirrors = kKiB;
  if (!is_needed()) return true;
  bytes_ = kBytesForHeadersAndMirrors + pins[0].view().size() + pins[1].view().size();
  if (is_too_large() || !heap_->catalog().groups().is_started()) return false;
  if (!has_had_turn_ && !heap_->has_room_for_group()) return false;
  if (admitted_bytes_ < bytes_) {
    auto admission = heap_->journal_room().try_admit(bytes_);
    if (!admission) return false;
    admission_.emplace(*std::move(admission));
    admitted_bytes_ = bytes_;
  }
  return try_pin_headers();
}

// One that is not local is saved.
bool JointSave::try_pin_headers() {
  for (const std::size_t i : {0, 1}) {
    if (header_.empty() || spaces_[i] == nullptr) continue;
    headers_[i] = spaces_[i]->try_write(header_);
    if (headers_[i].is_held() || !spaces_[i]->is_local(header_)) continue;
    headers_ = {};
    return false;
  }
  return true;
}

void JointSave::wait() {
  HeapGroups& groups = heap_->catalog().groups();
  if (is_too_large()) {
    throw InvalidArgument(
        fmt::format("elements of over {} together can be swapped only within one Vector or Queue, "
                    "since a crash could lose one; swap pointers to them",
                    format_bytes(groups.most_bytes())));
  }
  const OpenChange change(heap_->gate());
  if (!groups.is_started()) groups.start();
  if (!std::exchange(has_had_turn_, true) && !heap_->has_room_for_group())
    spaces_[0]->wait_for_group_room();
  if (admitted_bytes_ < bytes_) {
    admission_.reset();
    admission_.emplace(heap_->journal_room().admit(bytes_, /*may_wait=*/true));
    admitted_bytes_ = bytes_;
  }
  for (Space* space : spaces_) {
    if (!header_.empty() && space != nullptr) space->write_if_local(header_);  // For its holder.
  }
}

void JointSave::save(Pins& pins) {
  if (!is_needed()) return;
  std::array<WritePin*, 4> held{};
  std::size_t count = 0;
  for (Pins* some : {&pins, &headers_}) {
    for (WritePin& pin : *some) {
      if (pin.is_held()) held.at(count++) = &pin;
    }
  }
  if (count > 1) heap_->save_together({held.data(), count});
  headers_ = {};
}

}  // namespace farheap::runtime
