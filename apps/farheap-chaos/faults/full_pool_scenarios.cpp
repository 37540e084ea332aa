// Scenarios in which other heaps take all the room while something fails, and then give it back.
#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <future>
#include <thread>

#include "faults/ballast.hpp"
#include "faults/inspection.hpp"
#include "faults/scenarios.hpp"

namespace farheap::chaos {
namespace {

using cluster::NodeKind;
using namespace std::chrono_literals;

/// After this, and once the pool is whole, the clients may get no more `PoolFull`.
constexpr auto kRoomReturnLimit = 2s;

Ballast fill_with_small_objects(const Scene& scene) {
  scene.chronicle.begin_filling();
  const std::size_t value_bytes = scene.dice.between(2 * kKiB, 80 * kKiB);
  Ballast ballast(scene.stage.pool(), "ballast", value_bytes, value_bytes);
  ballast.fill();
  std::uint64_t unsaved_bytes = 0;
  for (const auto& client : scene.clients) unsaved_bytes += 2 * client->budget_bytes();
  expect_nearly_full(scene.stage.pool(), unsaved_bytes, scene.report);
  return ballast;
}

void give_back(const Scene& scene, Ballast& ballast) {
  scene.stage.heal();
  ballast.check_and_destroy(scene.report);
}

void all_at_once(std::deque<Ballast>& ballasts, void (Ballast::*step)()) {
  std::vector<std::future<void>> threads;
  threads.reserve(ballasts.size());
  for (Ballast& ballast : ballasts)
    threads.push_back(std::async(std::launch::async, step, &ballast));
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace

void fill_pool(const Scene& scene) {
  Ballast ballast = fill_with_small_objects(scene);
  linger(scene.dice, 0, 2000);
  any_fault(scene);
  hold(scene);
  give_back(scene, ballast);
  std::this_thread::sleep_for(kRoomReturnLimit);
}

// A heap that grows this fast is being moved to more servers when the fault comes.
void fail_during_load(const Scene& scene) {
  scene.chronicle.begin_filling();
  const std::size_t value_bytes = scene.dice.between(200, 8 * kKiB);
  Ballast ballast(scene.stage.pool(), "ballast", value_bytes, value_bytes);
  std::future<void> load =
      std::async(std::launch::async, [&] { repeat_while_unavailable([&] { ballast.fill(); }); });
  linger(scene.dice, 0, 4000);
  fault_server(scene);
  hold(scene);
  scene.stage.heal();
  load.get();
  give_back(scene, ballast);
  std::this_thread::sleep_for(kRoomReturnLimit);
}

// For a moment the pool has both of a server's lives, and must not sell the room of either twice.
// If it did, the last kill would stop all saving.
void restart_when_full(const Scene& scene) {
  Ballast ballast = fill_with_small_objects(scene);
  for (std::uint32_t left = scene.dice.between(2, 4); left > 0; --left) {
    const Node server = scene.any(NodeKind::kServer);
    scene.chronicle.note("restart " + server.name() + " empty, before it is missed");
    scene.stage.restart_unnoticed(server);
    for (const Instant end = Clock::now() + 1500ms; Clock::now() < end;) ballast.fill();
    scene.stage.wait_until_whole(kRecoveryLimit);
    scene.chronicle.end_failures();
    expect_within_limit(scene.stage.pool(), scene.report);
  }
  kill(scene, scene.any(NodeKind::kServer));
  hold(scene);
  give_back(scene, ballast);
  std::this_thread::sleep_for(kRoomReturnLimit);
}

// The survivors' buffers carry the largest objects to and fro, when their stores have least room.
void large_objects(const Scene& scene) {
  constexpr std::size_t kHeaps = 3;
  const std::uint64_t capacity_bytes = scene.stage.pool().status().servers.at(0).capacity_bytes;
  const std::size_t most_bytes = std::min<std::uint64_t>(60 * kMiB, capacity_bytes / 16);
  scene.chronicle.begin_filling();
  std::deque<Ballast> ballasts;
  for (std::size_t i = 0; i < kHeaps; ++i)
    ballasts.emplace_back(scene.stage.pool(), fmt::format("ballast{}", i), kKiB, most_bytes);
  all_at_once(ballasts, &Ballast::fill);
  const Node server = scene.any(NodeKind::kServer);
  scene.dice.one_in(2) ? kill(scene, server) : pause(scene, server);
  all_at_once(ballasts, &Ballast::read_and_rewrite);
  hold(scene);
  for (Ballast& ballast : ballasts) give_back(scene, ballast);
  std::this_thread::sleep_for(kRoomReturnLimit);
}

}  // namespace farheap::chaos
