#include "farheap/detail/shared_state.hpp"

#include <utility>

#include "farheap/errors.hpp"
#include "runtime/heap/space.hpp"

namespace farheap::detail {
namespace {

// Handles hold the state but not this, so its destructor marks the end of the container.
class Attachment : public SpaceAttachment {
 public:
  explicit Attachment(std::shared_ptr<SharedState> state) : state_(std::move(state)) {}
  ~Attachment() override { state_->close(); }

  void before_flush() override { state_->before_flush(); }
  void refuse_calls() noexcept override { state_->refuse_calls(); }
  const std::shared_ptr<SharedState>& state() const { return state_; }

 private:
  std::shared_ptr<SharedState> state_;
};

}  // namespace

SharedState::SharedState(const ObjectSpace& space) : space_(unwrap(space).unowned_handle()) {}

std::shared_ptr<SharedState> SharedState::attach(const ObjectSpace& space,
                                                 FunctionRef<std::shared_ptr<SharedState>()> make) {
  const std::shared_ptr<SpaceAttachment> attachment = unwrap(space).attachment(
      [&]() -> std::shared_ptr<SpaceAttachment> { return std::make_shared<Attachment>(make()); });
  return dynamic_cast<const Attachment&>(*attachment).state();
}

void SharedState::throw_closed() const {
  unwrap(space_).check_open();
  throw UsageError(
      "this container has been removed or its heap has closed; get a new handle from an open heap");
}

}  // namespace farheap::detail
