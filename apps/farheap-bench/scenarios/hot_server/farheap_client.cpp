#include <string>

#include "base/units.hpp"
#include "farheap/farheap.hpp"
#include "scenarios/hot_server/client.hpp"

namespace farheap::bench {
namespace {

constexpr std::size_t kBudgetBytes = 8 * kMiB;
// The budget also bounds the misses in flight, and several threads send for a heavy client.
constexpr std::size_t kHeavyBudgetBytes = 128 * kMiB;

using Map = HashMap<std::uint64_t, std::string>;

class FarheapClient final : public HotClient {
 public:
  FarheapClient(unsigned number, std::size_t budget_bytes)
      : budget_bytes_(budget_bytes),
        heap_(
            Heap::open(heap_name_of(number), {.runtime = Runtime({.budget_bytes = budget_bytes})})),
        map_(heap_.root<Map>("values")) {}

  void read(Keys keys, Found found) override {
    if (keys.size() > 1) map_.prefetch(keys);
    for (const std::uint64_t& key : keys) {
      if (const ReadPin pin = map_.space().read(bytes_of(key))) found(key, pin.bytes());
    }
  }

  void write(Keys keys, ValueOf value_of) override {
    for (const std::uint64_t key : keys) map_.put(key, value_of(key));
    heap_.flush();
  }

  void forget(Keys keys) override {
    for (const std::uint64_t& key : keys) map_.space().evict(bytes_of(key));
  }

  void turn_over() override {
    constexpr std::uint64_t kUnusedKey = 0;
    constexpr std::size_t kBytes = 8 * kKiB;
    map_.put(kUnusedKey, std::string(kBytes, '-'));
    for (std::size_t fetched = 0; fetched < budget_bytes_; fetched += kBytes) {
      map_.ref(kUnusedKey).evict();
      map_.contains(kUnusedKey);
    }
  }

 private:
  static std::string_view bytes_of(const std::uint64_t& key) {
    return {reinterpret_cast<const char*>(&key), sizeof key};
  }

  std::size_t budget_bytes_;
  Heap heap_;
  Map map_;
};

}  // namespace

std::unique_ptr<HotClient> open_farheap_client(unsigned number, bool heavy) {
  return std::make_unique<FarheapClient>(number, heavy ? kHeavyBudgetBytes : kBudgetBytes);
}

}  // namespace farheap::bench
