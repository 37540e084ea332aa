// A flash device in memory, whose requests end at the next poll.
#pragma once

#include <cstring>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/mapping.hpp"
#include "server/flash/flash_device.hpp"
#include "server/store/object.hpp"

namespace farheap::server {

class MemoryFlash final : public FlashDevice {
 public:
  explicit MemoryFlash(std::size_t bytes) : bytes_(bytes, Mapping::Pages::kSmall) {}

  std::uint64_t bytes() const override { return bytes_.size(); }
  std::unique_ptr<FlashQueue> open_queue() override { return std::make_unique<Queue>(*this); }

  // These two look behind the server's back.
  RecordHead head_of(const Object& stub) const {
    RecordHead head;
    std::memcpy(&head, bytes_.data() + stub.record().value().place, sizeof head);
    return head;
  }
  std::span<char> value_of(const Object& stub) const {
    return {bytes_.data() + stub.record().value().place + sizeof(RecordHead), stub.value_bytes()};
  }

  bool fails_reads = false;
  bool fails_writes = false;
  bool hangs = false;
  std::optional<std::uint64_t> bad_place;  // Reads of its page fail.
  std::size_t polls_while_hung = 0;

 private:
  class Queue final : public FlashQueue {
   public:
    explicit Queue(MemoryFlash& device) : device_(device) {}

    void add(const Request& request) override { added_.push_back(request); }
    void poll(OnEnd on_end) override {
      if (device_.hangs) {
        ++device_.polls_while_hung;
        return;
      }
      for (const auto& [tag, is_write, offset, bytes] : std::exchange(added_, {})) {
        FARHEAP_CHECK(offset + bytes.size() <= device_.bytes() &&
                      (offset | bytes.size()) % kFlashPageBytes == 0);
        const bool is_bad =
            device_.bad_place >= offset && device_.bad_place < offset + bytes.size();
        const bool fails = is_write ? device_.fails_writes : device_.fails_reads || is_bad;
        char* const stored = device_.bytes_.data() + offset;
        if (!fails) {
          std::memcpy(is_write ? stored : bytes.data(), is_write ? bytes.data() : stored,
                      bytes.size());
        }
        on_end(tag, !fails);
      }
    }

   private:
    MemoryFlash& device_;
    std::vector<Request> added_;
  };

  Mapping bytes_;
};

}  // namespace farheap::server
