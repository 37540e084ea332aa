#include "farheap/detail/owning_writes.hpp"

#include <exception>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/pause_point.hpp"
#include "containers/ownership/open_claims.hpp"
#include "farheap/detail/whole_call.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::detail {
namespace {

constexpr std::size_t kFreesPerBatch = 1024;

std::size_t waiting_frees() { return containers::OpenClaims::find()->releases(); }

// Each value is read again under its pin, since another thread may have changed it since the scan.
// It throws `DataLost` only when all that can be read has gone.
void erase_each(const ObjectSpace& space, ListClaims list, bool& has_erased) {
  std::exception_ptr loss;
  const auto unless_lost = [&](FunctionRef<bool()> step) {
    try {
      return step();
    } catch (const DataLost&) {
      loss = std::current_exception();
      return false;
    }
  };
  ObjectScan scan = space.scan(/*keys_only=*/true);
  for (bool more = true; more;) {
    std::vector<std::string> keys;
    while (keys.size() < kDropsPerBatch && (more = unless_lost([&] { return scan.next(); })))
      keys.emplace_back(scan.key());
    space.prefetch(std::vector<std::string_view>(keys.begin(), keys.end()), Access::kOnce);
    std::optional<DropBatch> batch;
    for (const std::string& key : keys) {
      while (!batch || !batch->try_add()) batch.emplace();
      has_erased |= unless_lost([&] {
        WritePin pin = space.write(key, Access::kOnce);
        if (!pin.exists()) return false;
        erase_owner(pin, pin.view(), list);
        return true;
      });
    }
    pause_point("owners.cleared_batch");
  }
  if (loss) std::rethrow_exception(loss);
}

void finish_clear_later(const ObjectSpace& space, ListClaims list) {
  const ObjectSpace unowned = unwrap(space).unowned_handle();
  unwrap(space).heap().catalog().unfinished_clears().add(
      space,
      [=] {
        pause_point("owners.finishing_clear");
        erase_each_owner(unowned, list);
      },
      [=] { unowned.clear(); });
}

}  // namespace

DropBatch::DropBatch() : earlier_frees_(waiting_frees()) {}

bool DropBatch::try_add() {
  return ++drops_ <= kDropsPerBatch && waiting_frees() < earlier_frees_ + kFreesPerBatch;
}

OwningStore::OwningStore(const ObjectSpace& holder) : holder_(&unwrap(holder)) {}
OwningStore::OwningStore(const WritePin& holder) : holder_(&unwrap(holder)) {}

void OwningStore::begin() {
  if (holder_ == nullptr || begun_) return;
  holder_->check_open();  // In the child of a fork, the lock may be held for ever.
  runtime::OwningStores& stores = holder_->heap().catalog().owning_stores();
  const protocol::ContainerId container = holder_->id();
  if (!stores.try_begin(container)) throw UsageError("this container has been removed");
  const auto end = [&stores, container] { stores.end(container); };
  begun_ = std::make_shared<runtime::CallCleanup<decltype(end)>>(end);
}

void erase_owner(WritePin& pin, std::string_view value, ListClaims list) {
  ValueChange change(pin);
  change.replaces(value, list);
  pin.erase();
  change.commit();
}

void erase_each_owner(const ObjectSpace& space, ListClaims list) {
  bool has_erased = false;
  erase_each(space, list, has_erased);
}

void clear_owners(const ObjectSpace& space, ListClaims list) {
  // The guard would stop it half way, and then hold up the task that the caller must wait for.
  if (unwrap(space).heap().is_guarded_by_caller(unwrap(space))) {
    throw UsageError(
        "a map whose values have owning fields cannot be cleared while the caller holds a guard on "
        "one of its entries; release the guard first");
  }
  const WholeCall whole;
  bool has_erased = false;
  const auto is_half_done = [&] { return has_erased && unwrap(space).is_open(); };
  runtime::CallCleanup hand_over([&] {
    if (is_half_done()) finish_clear_later(space, list);
  });
  try {
    erase_each(space, list, has_erased);
    hand_over.cancel();
  } catch (...) {
    if (!is_half_done()) throw;
  }
}

void await_clear_of_owners(const ObjectSpace& space) {
  const runtime::Space& objects = unwrap(space);
  objects.heap().catalog().unfinished_clears().await(objects);
}

}  // namespace farheap::detail
