#include "farheap/detail/shared_state.hpp"

#include <utility>

#include "containers/common/life_cells.hpp"
#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"
#include "runtime/interface/state_room.hpp"

namespace farheap::detail {
namespace {

// Handles hold the state but not this, so its destructor marks the end of the container.
class Attachment : public SpaceAttachment {
 public:
  Attachment(std::shared_ptr<SharedState> state, std::size_t bytes)
      : state_(std::move(state)), bytes_(bytes) {
    room_.take(bytes_);
  }
  ~Attachment() override {
    state_->end_life();
    state_->close();
    room_.give_back(bytes_);
  }

  void before_flush() override { state_->before_flush(); }
  std::uint64_t local_changes() const noexcept override { return state_->local_changes(); }
  void refuse_calls() noexcept override { state_->refuse_calls(); }
  void after_last_handle() noexcept override { state_->end_life(); }
  const std::shared_ptr<SharedState>& state() const { return state_; }

 private:
  std::shared_ptr<SharedState> state_;
  std::size_t bytes_;
  runtime::StateRoom& room_ = runtime::StateRoom::of_this_process();
};

// The state of a heap's own objects is never refused.
void require_room_for_state(runtime::Space& space, std::size_t bytes) {
  if (runtime::StateRoom::of_this_process().has_room_for(bytes)) return;
  if (&space == &space.heap().catalog().objects()) return;
  throw BudgetExceeded(
      "the process's memory limit has no room for another open container, and each keeps some "
      "memory until its heap closes; use fewer, larger ones, open the heap anew, or raise the "
      "limit");
}

}  // namespace

bool is_tidied_up_by_caller(const ObjectSpace& space) {
  return unwrap(space).is_ending() && unwrap(space).is_open();
}

SharedState::SharedState(const ObjectSpace& space)
    : space_(unwrap(space).unowned_handle()), life_(containers::take_life_cell()) {}

SharedState::~SharedState() { containers::give_back(life_); }

void SharedState::end_life() noexcept { containers::end_life(life_); }

std::shared_ptr<SharedState> SharedState::attach(const ObjectSpace& space, std::size_t bytes,
                                                 FunctionRef<std::shared_ptr<SharedState>()> make) {
  const std::shared_ptr<SpaceAttachment> attachment =
      unwrap(space).attachment([&]() -> std::shared_ptr<SpaceAttachment> {
        require_room_for_state(unwrap(space), bytes);
        return std::make_shared<Attachment>(make(), bytes);
      });
  return dynamic_cast<const Attachment&>(*attachment).state();
}

void SharedState::throw_closed() const {
  unwrap(space_).check_open();
  throw UsageError(
      "this container has been removed or its heap has closed; get a new handle from an open heap");
}

}  // namespace farheap::detail
