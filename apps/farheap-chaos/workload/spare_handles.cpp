#include "workload/spare_handles.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kResidentKey = 0;
constexpr std::uint32_t kRemoteKey = 1;
constexpr std::uint32_t kMissingKey = 2;

}  // namespace

SpareHandles::SpareHandles(Heap& heap)
    : heap_(heap),
      map_(heap.root<HashMap<std::uint32_t, std::uint64_t>>("spare map")),
      vector_(heap.root<Vector<std::uint64_t>>("spare vector")),
      cell_(heap.root<std::uint64_t>("spare cell")) {
  map_.put(kRemoteKey, 0);
  map_.ref(kRemoteKey).evict();
  map_.put(kResidentKey, 0);
  vector_.resize(1);
}

void SpareHandles::call_locally(std::uint64_t number) {
  switch (number % 7) {
    case 0:
      return void(map_.get(kResidentKey));
    case 1:
      return map_.put(kResidentKey, number);
    case 2:
      return void(map_.find_for_write(kResidentKey));
    case 3:
      return void(vector_.size());
    case 4:
      return void(vector_[0] = number);
    case 5:
      return void(cell_.load());
    default:
      return cell_.store(number);
  }
}

void SpareHandles::call_pool(std::uint64_t number) {
  switch (number % 5) {
    case 0:
      return void(map_.get(kMissingKey + static_cast<std::uint32_t>(number)));
    case 1:
      return void(map_.get(kRemoteKey));
    case 2:
      return heap_.make<std::uint64_t>(number).free();
    case 3:
      return void(map_.size());
    default:
      return heap_.flush();
  }
}

}  // namespace farheap::chaos
