// Named places where a test can hold a thread, or kill the process, to force a race.
// With no action installed, passing a point costs one relaxed load.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

namespace farheap {

/// While this lives, each thread that reaches the named point runs `action` there. The action may
/// block, and may still be running on another thread when this is destroyed.
class PauseAction {
 public:
  PauseAction(std::string name, std::function<void()> action);
  PauseAction(const PauseAction&) = delete;
  PauseAction& operator=(const PauseAction&) = delete;
  ~PauseAction();

  static bool any_installed() { return installed_.load(std::memory_order_relaxed) != 0; }
  static void run(std::string_view name);

 private:
  static inline std::atomic<int> installed_{0};
  std::string name_;
};

inline void pause_point(std::string_view name) {
  if (PauseAction::any_installed()) [[unlikely]]
    PauseAction::run(name);
}

/// Holds the first thread that reaches the named point, until release() or destruction.
class PauseGate {
 public:
  explicit PauseGate(std::string name);
  PauseGate(const PauseGate&) = delete;
  PauseGate& operator=(const PauseGate&) = delete;
  ~PauseGate() { release(); }

  void wait_until_reached();
  bool reached() const;
  void release();

 private:
  struct State;
  std::shared_ptr<State> state_;
  PauseAction action_;
};

}  // namespace farheap
