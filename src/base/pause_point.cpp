#include "base/pause_point.hpp"

#include <map>
#include <mutex>

#include "base/check.hpp"

namespace farheap {
namespace {

struct Registry {
  std::mutex mutex;
  std::map<std::string, std::shared_ptr<std::function<void()>>, std::less<>> actions;
};

// It is never destroyed, since exit handlers pass pause points too.
Registry& registry() {
  static auto* const instance = new Registry;
  return *instance;
}

}  // namespace

PauseAction::PauseAction(std::string name, std::function<void()> action) : name_(std::move(name)) {
  auto shared = std::make_shared<std::function<void()>>(std::move(action));
  const std::scoped_lock lock(registry().mutex);
  const bool name_was_free = registry().actions.emplace(name_, std::move(shared)).second;
  FARHEAP_CHECK(name_was_free);
  ++installed_;
}

PauseAction::~PauseAction() {
  const std::scoped_lock lock(registry().mutex);
  registry().actions.erase(name_);
  --installed_;
}

void PauseAction::run(std::string_view name) {
  std::unique_lock lock(registry().mutex);
  const auto found = registry().actions.find(name);
  if (found == registry().actions.end()) return;
  const auto action = found->second;
  lock.unlock();
  (*action)();
}

struct PauseGate::State {
  std::atomic<bool> reached{false};
  std::atomic<bool> released{false};
};

PauseGate::PauseGate(std::string name)
    : state_(std::make_shared<State>()), action_(std::move(name), [state = state_] {
        if (state->reached.exchange(true)) return;
        state->reached.notify_all();
        state->released.wait(false);
      }) {}

void PauseGate::wait_until_reached() { state_->reached.wait(false); }

bool PauseGate::reached() const { return state_->reached; }

void PauseGate::release() {
  state_->released = true;
  state_->released.notify_all();
}

}  // namespace farheap
