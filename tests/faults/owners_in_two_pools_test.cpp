// A field owns an object in another pool, and one of the two pools is paused.
#include <atomic>
#include <optional>
#include <thread>
#include <utility>

#include "base/pause_point.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/unique_ptr.hpp"
#include "faults/fault_test.hpp"

namespace farheap::faults::owners_in_two_pools {
namespace {

using Fields = HashMap<int, UniqueField<int>>;

class OwnersInTwoPools : public FaultTest {
 protected:
  Heap open_sound_heap() {
    return Heap::open("sound", {.pool = second_pool_.pool(),
                                .key_file = second_pool_.key_file(),
                                .timeout = 2 * kShortDeadline});
  }
  void pause_servers() {
    for (const std::size_t index : {0, 1}) stage().pause(server(index));
  }
  void resume_servers() {
    for (const std::size_t index : {0, 1}) stage().resume(server(index));
  }

 private:
  cluster::LocalCluster second_pool_;
};

TEST_F(OwnersInTwoPools, AFreeThatAwaitsThePausedOneStopsNoFlushOrCloseOfTheOther) {
  start(2);
  open();
  Heap sound = open_sound_heap();
  auto fields = heap().root<Fields>("fields");
  fields.put(1, make_unique<int>(sound, 7));
  const Ptr<int> object = fields.get(1)->get();
  heap().flush();

  pause_servers();
  fields.erase(1);
  EXPECT_NO_THROW(sound.flush());
  EXPECT_EQ(object.load(), 7);
  EXPECT_NO_THROW(sound.close());
  resume_servers();
}

TEST_F(OwnersInTwoPools, AGuardStoresNoObjectThatThePausedOneHasYetToSave) {
  start(2);
  open({.timeout = kShortDeadline});
  Heap sound = open_sound_heap();
  auto fields = sound.root<Fields>("fields");
  fields.put(1, make_unique<int>(heap(), 1));
  for (int i = 0; i < 5000; ++i) heap().make<int>(i);  // So it has credit in every shard.
  heap().flush();

  pause_servers();
  std::atomic<bool> is_resumed = false;
  const PauseAction on_timeout("owners.guard_timed_out", [&] {
    if (!is_resumed.exchange(true)) resume_servers();
  });
  UniquePtr<int> fresh = make_unique<int>(heap(), 2);
  {
    auto guard = fields.find_for_write(1);
    EXPECT_THROW(guard->reset(std::move(fresh)), Unavailable);
    *guard = std::move(fresh);  // NOLINT(bugprone-use-after-move): it was refused.
  }
  EXPECT_TRUE(is_resumed);
  if (!is_resumed) resume_servers();
  EXPECT_EQ(fields.get(1)->load(), 2);
}

}  // namespace
}  // namespace farheap::faults::owners_in_two_pools
