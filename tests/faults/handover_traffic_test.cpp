// A handover beside a program's traffic: it ends, and exactly the calls that returned survive.
#include <atomic>
#include <future>
#include <thread>

#include "base/pause_point.hpp"
#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

class HandoverTraffic : public FaultTest {
 protected:
  using Numbers = HashMap<int, int>;

  /// An owner that a test holds at a pause point is silent.
  void start_and_open() {
    start({.servers = 2, .coordinator_flags = {"--owner-timeout", "60s"}});
    open();
  }
  static Heap ask() { return open_heap({.ask_for_handover = true, .wait_for_owner = 60s}); }
};

TEST_F(HandoverTraffic, APushDuringTheLastFlushIsSavedOrRefused) {
  start_and_open();
  auto pushed = heap().root<Vector<int>>("pushed");
  auto outer = heap().root<Numbers>("outer");
  outer.put(0, 0);
  pushed.push_back(0);
  heap().flush();
  std::future<Heap> next;
  PauseGate paused("handover.paused");
  outer.update(0, [&](int&) {
    next = std::async(std::launch::async, ask);
    paused.wait_until_reached();
    pushed.push_back(1);  // It opens the way for pushes that take no pin.
  });
  PauseGate snapshot("sequence.snapshot");
  paused.release();
  snapshot.wait_until_reached();
  auto late = std::async(std::launch::async, [&] { pushed.push_back(2); });
  late.wait_for(20ms);
  snapshot.release();
  std::size_t returned = 3;
  try {
    late.get();
  } catch (const HandedOver&) {
    --returned;
  }
  EXPECT_EQ(next.get().root<Vector<int>>("pushed").size(), returned);
}

}  // namespace
}  // namespace farheap::faults
