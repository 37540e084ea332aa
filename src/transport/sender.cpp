#include "transport/sender.hpp"

#include <algorithm>
#include <array>
#include <mutex>
#include <utility>

#include "base/pause_point.hpp"

namespace farheap::transport {
namespace {

std::size_t divide_rounding_up(std::size_t whole, std::size_t part) {
  return (whole + part - 1) / part;
}

}  // namespace

void Sender::queue(std::span<const SharedBytes> frame) {
  const std::lock_guard lock(arriving_lock_);
  const std::size_t bytes_before = arriving_.bytes();
  arriving_.push_frame(frame);
  queued_bytes_ += arriving_.bytes() - bytes_before;
}

void Sender::start(std::shared_ptr<Wire> wire, std::shared_ptr<RecordSealer> sealer,
                   std::function<void()> on_kernel_full) {
  on_kernel_full_ = std::move(on_kernel_full);
  wire_ = std::move(wire);
  sealer_ = std::move(sealer);
}

bool Sender::can_send() const {
  return wire_ && ((queued_bytes_ != 0 && wire_->has_room()) || wire_->can_push());
}

bool Sender::refill() {
  if (!leaving_.empty()) return true;
  leaving_.drop_spent();
  const std::unique_lock lock(arriving_lock_, std::try_to_lock);
  if (lock) std::swap(arriving_, leaving_);
  return !leaving_.empty();
}

bool Sender::try_send(std::size_t most_bytes, std::vector<char>& buffer, SendSteps steps) {
  const std::unique_lock role(role_, std::try_to_lock);
  if (!role) return false;
  pause_point("sender.sending");
  wire_->push();
  const bool was_sealed = has_sealed_slice();
  if (was_sealed) buffer = write_sealed();
  if (!sealer_) {
    drop_queued();
  } else if (wire_->has_room() && (steps == SendSteps::kAll || !was_sealed)) {
    seal(most_bytes, buffer);
    if (has_sealed_slice() && (steps == SendSteps::kAll || has_little_queued()))
      buffer = write_sealed();
  }
  if (on_kernel_full_ && wire_->is_kernel_full()) on_kernel_full_();
  return true;
}

void Sender::seal(std::size_t most_bytes, std::vector<char>& buffer) {
  // Equal slices take no more system calls than full ones and a rest.
  const std::size_t queued = queued_bytes();
  if (queued == 0) return;
  most_bytes = divide_rounding_up(queued, divide_rounding_up(queued, most_bytes));
  const std::size_t records = divide_rounding_up(most_bytes, kRecordBytes);
  buffer.resize(
      std::max(buffer.size(), most_bytes + ((records + 1) * RecordSealer::kMostAddedBytes)));
  char* end = buffer.data();
  std::size_t bytes = 0;
  // A record ends where the queue is refilled, which makes one more.
  for (std::size_t record = 0; record <= records && bytes < most_bytes && refill(); ++record) {
    const std::size_t text_bytes = std::min({most_bytes - bytes, leaving_.bytes(), kRecordBytes});
    end = sealer_->seal(text_bytes, [this](std::size_t most) { return leaving_.pop(most); }, end);
    bytes += text_bytes;
  }
  leaving_.drop_spent();
  if (bytes == 0) return;
  sealed_ = {buffer.data(), end};
  buffer_.swap(buffer);
  sealed_text_bytes_.store(bytes, std::memory_order_relaxed);
}

std::vector<char> Sender::write_sealed() {
  wire_->write(sealed_);
  queued_bytes_ -= sealed_text_bytes_.exchange(0, std::memory_order_relaxed);
  return std::exchange(buffer_, {});
}

void Sender::try_alert() {
  const std::unique_lock role(role_, std::try_to_lock);
  if (!role) return;
  wire_->push();
  if (has_sealed_slice()) write_sealed();
  if (const auto sealer = std::exchange(sealer_, nullptr)) {
    std::array<char, RecordSealer::kMostAddedBytes> alert{};
    wire_->write({alert.data(), sealer->seal_bad_record_alert(alert.data())});
  }
  drop_queued();
}

void Sender::try_dismiss() {
  const std::unique_lock role(role_, std::try_to_lock);
  if (!role || !sealer_) return;
  if (has_sealed_slice()) write_sealed();
  std::array<char, RecordSealer::kMostAddedBytes> alert{};
  wire_->write({alert.data(), sealer_->seal_close_notify(alert.data())});
}

void Sender::drop_queued() {
  while (refill()) queued_bytes_ -= leaving_.pop(leaving_.bytes()).size();
}

void Sender::release_memory() {
  const std::unique_lock role(role_, std::try_to_lock);
  if (!role) return;
  leaving_.release_memory();
  arriving_.release_memory();
}

}  // namespace farheap::transport
