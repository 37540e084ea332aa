#include "server/flash/faulty_flash.hpp"

#include <algorithm>
#include <map>
#include <random>
#include <set>
#include <utility>

namespace farheap::server {
namespace {

class FaultyQueue final : public FlashQueue {
 public:
  FaultyQueue(FlashDevice& device, const FaultyFlash::Faults& faults,
              const std::function<Instant()>& clock)
      : sound_(device.open_queue()),
        device_bytes_(device.bytes()),
        faults_(faults),
        clock_(clock),
        random_(faults.seed) {}

  void add(const Request& request) override {
    const int percent = strikes() ? static_cast<int>(random_() % 101) : 0;
    held_.emplace(clock_() + (faults_.longest_delay * percent / 100), request);
  }

  void poll(OnEnd on_end) override {
    for (const Instant now = clock_(); !held_.empty() && held_.begin()->first <= now;) {
      Request request = held_.extract(held_.begin()).mapped();
      const bool is_spared = struck_.erase(request.tag) != 0;
      if (!is_spared && strikes()) {
        struck_.insert(request.tag);
        on_end(request.tag, false);
        continue;
      }
      if (!is_spared && !request.is_write && strikes()) {
        struck_.insert(request.tag);
        request.offset = flash_page_start(random_() % (device_bytes_ - request.bytes.size() + 1));
      }
      sound_->add(request);
    }
    sound_->poll(on_end);
    if (struck_.size() > 64 * kMostUnderWay) struck_.erase(struck_.begin());
  }

 private:
  bool strikes() { return random_() % 100 < faults_.percent; }

  std::unique_ptr<FlashQueue> sound_;
  const std::uint64_t device_bytes_;
  const FaultyFlash::Faults faults_;
  const std::function<Instant()>& clock_;
  std::mt19937_64 random_;
  std::multimap<Instant, Request> held_;
  std::set<std::uint64_t> struck_;
};

}  // namespace

std::unique_ptr<FlashQueue> FaultyFlash::open_queue() {
  ++faults_.seed;
  return std::make_unique<FaultyQueue>(sound_, faults_, clock_);
}

}  // namespace farheap::server
