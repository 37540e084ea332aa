// A process that asks for a heap is given it with nothing lost, or the owner goes on serving.
#include <atomic>
#include <future>

#include "base/pause_point.hpp"
#include "client/heap_session.hpp"
#include "faults/fault_test.hpp"
#include "faults/other_owner.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/interface/pending.hpp"
#include "support/one_of_each.hpp"

namespace farheap::faults {
namespace {

using Counts = HashMap<std::uint64_t, std::uint64_t>;

class Handover : public FaultTest {
 protected:
  /// An owner that a test holds at a pause point is silent.
  void start_patient(std::size_t servers) {
    start({.servers = servers, .coordinator_flags = {"--owner-timeout", "60s"}});
  }
  static Heap ask() { return open_heap({.ask_for_handover = true, .wait_for_owner = 5min}); }
  static std::future<Heap> start_asking() { return std::async(std::launch::async, ask); }
  void open_with_unsaved_writes() {
    open_with(kKeys);
    table().write(kKeys, 2);
  }
};

struct AddOne {
  using Note = char;
  static void update(std::uint64_t /*key*/, std::uint64_t& count, Note& /*note*/) { ++count; }
};

/// A kind of call that adds one to a number.
struct Counter {
  const char* name;
  std::function<std::function<void(std::uint64_t)>(Heap&)> adder;
  std::function<std::uint64_t(Heap&)> total;
};

template <class C, auto... kArguments>
Counter counter(const char* name, auto add, auto total) {
  return {name,
          [=](Heap& heap) {
            using Root = decltype(heap.root<C>(name, kArguments...));
            return [=, &heap, root = std::make_shared<Root>(heap.root<C>(name, kArguments...))](
                       std::uint64_t n) mutable { add(heap, *root, n); };
          },
          [=](Heap& heap) { return total(heap.root<C>(name, kArguments...)); }};
}

std::vector<Counter> counters_of_every_kind() {
  using Number = std::uint64_t;
  const auto size = [](const auto& root) -> Number { return root.size(); };
  const auto first = [](const Counts& map) { return map.get(0).value_or(0); };
  const auto put = [](Heap&, auto& map, Number n) { map.put(n, n); };
  const auto push = [](Heap&, auto& sequence, Number n) { sequence.push_back(n); };
  const auto update = [](Heap&, Counts& map, Number) { map.update(0, [](Number& n) { ++n; }); };
  const auto visit = [](Heap&, Counts& map, Number n) {
    if (n == 0) map.put(0, 0);
    Pipeline<Number, Number, AddOne> pipeline(map);
    const std::vector<decltype(pipeline)::Visit> visits{{.key = 0, .writes = true}};
    std::exception_ptr failure;
    pipeline.start(visits, [&](auto, const std::exception_ptr& error) { failure = error; });
    pipeline.wait();
    if (failure) std::rethrow_exception(failure);
  };
  const auto in_group = [](Heap& heap, Counts& map, Number n) {
    heap.atomically([&](Group& group) {
      for (const Number key : {0U, 1U}) group.put(map, key, n + 1);
    });
  };
  const auto both = [=](const Counts& map) { return map.get(0) == map.get(1) ? first(map) : 0; };
  return {counter<Counts>("put", put, size),
          counter<Counts>("update", update, first),
          counter<Counts>("pipeline", visit, first),
          counter<Counts>("group", in_group, both),
          counter<OrderedMap<Number, Number>>("ordered", put, size),
          counter<Cache<Number, Number>, kGiB>("cache", put, size),
          counter<Vector<Number>>("vector", push, size),
          counter<List<Number>>("list", push, size)};
}

TEST_F(Handover, SavesEveryCallThatReturnedAndNoOther) {
  start_patient(2);
  const std::vector<Counter> counters = counters_of_every_kind();
  std::vector<std::atomic<std::uint64_t>> returned(counters.size());
  Heap owner = open_heap();
  for (int round = 0; round < 2; ++round) {
    std::vector<std::jthread> threads;
    for (std::size_t i = 0; i < counters.size(); ++i) {
      const std::uint64_t before = returned[i];
      threads.emplace_back([&count = returned[i], add = counters[i].adder(owner)] {
        try {
          for (;; ++count) {
            if (count % 16 == 0) std::this_thread::sleep_for(1ms);
            add(count);
          }
        } catch (const HandedOver&) {  // NOLINT(bugprone-empty-catch): that ends each.
        }
      });
      EXPECT_TRUE(eventually([&] { return returned[i] > before; }));
    }
    Heap next = ask();
    threads.clear();
    owner.close();
    owner = std::move(next);
    for (std::size_t i = 0; i < counters.size(); ++i)
      EXPECT_EQ(counters[i].total(owner), returned[i].load()) << counters[i].name;
  }
}

TEST_F(Handover, NoKindOfChangeSlipsInAfterTheLastFlush) {
  start_patient(2);
  open();
  testing::OneOfEach each(heap());
  each.queue.push_back(2);
  each.queue.push_back(3);
  each.queue.pop_front();
  each.queue.append(std::vector(100, 4));
  auto cleared = heap().root<Counts>("cleared");
  cleared.put(1, 1);
  const std::vector<std::function<void()>> changes{
      [&] { each.map.put(1, 2); },
      [&] { each.map.put(2, 2); },
      [&] { each.map.update(1, [](int& value) { ++value; }); },
      [&] { cleared.clear(); },
      [&] { each.cache.put(2, 2); },
      [&] { each.cache.clear(); },
      [&] { each.vector.push_back(2); },
      [&] {
        for (int i = 0; i < 50; ++i) each.queue.at(i);  // So that the pop needs no pin.
        each.queue.pop_front();
      },
      [&] { each.list.push_back(2); },
      [&] { heap().make<int>(2); },
      [&] { heap().atomically([&](Group& group) { group.put(each.map, 3, 3); }); }};
  // A try that is called off lets changes in, so they start only during one that cannot be.
  PauseGate sealed("handover.sealed");
  std::future<Heap> next = start_asking();
  sealed.wait_until_reached();
  std::vector<std::jthread> threads;
  for (std::size_t i = 0; i < changes.size(); ++i)
    threads.emplace_back([&, i] { EXPECT_THROW(changes[i](), HandedOver) << i; });
  EXPECT_EQ(each.map.get(1), 1);
  std::this_thread::sleep_for(100ms);
  sealed.release();
  threads.clear();
  next.get().close();
  EXPECT_TRUE(heap().is_handed_over());
  EXPECT_TRUE(each.all_throw<HandedOver>());
  EXPECT_THROW(heap().destroy(), HandedOver);
  EXPECT_NO_THROW(heap().close());
}

TEST_F(Handover, ATakeoverLosesNothingOfAHealthyOwnersWhichThenExitsWell) {
  start_patient(2);
  OtherOwner other(pool());
  other.run({"write 0 2000 1", "push 0 10"});
  open({.take_over = true});
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 1));
  EXPECT_EQ(heap().root<Vector<std::uint32_t>>("numbers").size(), 10U);
  EXPECT_EQ(other.end_with("return"), 0);
}

TEST_F(Handover, AGuardPutsItOffWhileOthersWriteAndIsThenSavedWhole) {
  start_patient(2);
  open();
  auto counts = heap().root<Counts>("counts");
  counts.put(0, 0);
  heap().flush();
  std::atomic<bool> was_called_off = false;
  const PauseAction note("handover.called_off", [&] { was_called_off = true; });
  std::future<Heap> asking;
  counts.update(0, [&](std::uint64_t& count) {
    asking = start_asking();
    EXPECT_TRUE(eventually([&] { return was_called_off.load(); }));
    std::jthread([&] { counts.put(1, 1); }).join();
    counts.put(2, count = 2);
  });
  Heap next = asking.get();
  EXPECT_THAT(next.root<Counts>("counts").get_many(std::vector<std::uint64_t>{0, 1, 2}),
              ::testing::ElementsAre(2, 1, 2));
}

TEST_F(Handover, HotKeysGiveTheirRoomToTheOwnersWrites) {
  start_patient(2);
  pool().call("tenant.quota", R"({"tenant": "default", "bytes": 11000000})");
  open();
  // Over both copies, these take 4 MiB, and so do their hints and the later values.
  auto texts = heap().root<HashMap<std::string, std::string>>("texts");
  for (int key = 0; key < 2000; ++key) texts.put(std::string(950, 'k') + std::to_string(key), "");
  heap().flush();
  std::atomic<bool> was_called_off = false;
  const PauseAction note("handover.called_off", [&] { was_called_off = true; });
  std::future<Heap> asking;
  texts.update("held", [&](std::string& /*text*/) {
    asking = start_asking();
    EXPECT_TRUE(eventually([&] { return was_called_off.load(); }));
    std::jthread([&] {
      for (int key = 0; key < 20; ++key)
        ASSERT_NO_THROW(texts.put(std::to_string(key), std::string(100'000, 'v')));
    }).join();
  });
  asking.get().close();
}

TEST_F(Handover, AnOwnerThatCannotFlushKeepsItsHeapAndItsWrites) {
  start_patient(2);
  OtherOwner other(pool());
  other.run({"write 0 2000 1", "flush", "write 0 2000 2"});
  network().block("client-other", "server-*");
  EXPECT_THROW(open_heap({.ask_for_handover = true, .wait_for_owner = 300ms}), HeapInUse);
  other.run({"write 0 2000 3"});
  stage().heal();
  Heap next = ask();
  EXPECT_EQ(Table(next).tally(kKeys), all(kKeys, 3));
}

TEST_F(Handover, AnAskerThatDiesLeavesTheOwnerServing) {
  start_patient(2);
  open_with_unsaved_writes();
  PauseGate flushed("handover.flushed");
  PauseGate called_off("handover.called_off");
  OtherOwner asker(pool(), "client-other", 5min, OtherOwner::Opening::kAsk);
  flushed.wait_until_reached();
  asker.kill();
  pool().status();  // The leader has passed on its last request by then.
  flushed.release();
  called_off.wait_until_reached();
  called_off.release();
  table().write(kKeys, 3);
  heap().flush();
  EXPECT_FALSE(heap().is_handed_over());
  Heap next = ask();
  EXPECT_EQ(Table(next).tally(kKeys), all(kKeys, 3));
}

TEST_F(Handover, AnOwnerThatIsPausedIsReplacedAfterAStatedSilence) {
  start(2);
  OtherOwner other(pool());
  other.run({"write 0 2000 1", "flush"});
  other.pause();
  open({.ask_for_handover = true, .replace_silent_owner_after = 3s});
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 1));
  other.resume();
  EXPECT_TRUE(eventually([&] {
    other.start("read 0 1");
    return other.answer() == "fenced";
  }));
}

TEST_F(Handover, AnOwnerThatIsPausedIsFencedByATakeoverBeforeItsWaitIsOver) {
  start(2);
  OtherOwner other(pool());
  other.run({"write 0 2000 1", "flush"});
  other.pause();
  pool().kill(NodeKind::kCoordinator, 0);  // The next has no link to the owner.
  pool().restart(NodeKind::kCoordinator, 0);
  open({.take_over = true, .wait_for_owner = 24h});
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 1));
}

// A bare session ignores the request, just as release 0.4 does.
TEST_F(Handover, AnOwnerThatKnowsOfNoneIsFencedOnlyByATakeover) {
  start_patient(2);
  const Heap own = open_heap({}, "own");
  const runtime::Pending<std::shared_ptr<client::HeapSession>> opened;
  client::HeapSession::open(runtime::core_of(own.objects()).heap().engine().background().loop(),
                            {.pool = pool().pool(), .heap_name = "test"}, opened.callback());
  const auto session = opened.take();
  EXPECT_THROW(open_heap({.ask_for_handover = true, .wait_for_owner = 200ms}), HeapInUse);
  EXPECT_NO_THROW(open_heap({.take_over = true, .wait_for_owner = 1h}));
}

TEST_F(Handover, TwoAskersHaveTheHeapInTurn) {
  start_patient(2);
  open_with_unsaved_writes();
  const auto try_ask = []() -> std::optional<Heap> {
    try {
      return ask();
    } catch (const HandedOver&) {
      return std::nullopt;
    }
  };
  auto asking = std::async(std::launch::async, try_ask);
  std::array heaps{try_ask(), asking.get()};
  const auto owns = [](const std::optional<Heap>& each) { return each && !each->is_handed_over(); };
  ASSERT_EQ(std::ranges::count_if(heaps, owns), 1);
  EXPECT_EQ(Table(**std::ranges::find_if(heaps, owns)).tally(kKeys), all(kKeys, 2));
}

TEST_F(Handover, OutlastsTheDeathOfAServerAndOfTheLeader) {
  start_patient(3);
  open_with_unsaved_writes();
  std::future<Heap> asking;
  auto counts = heap().root<Counts>("counts");
  counts.put(0, 0);
  heap().flush();
  std::atomic<bool> has_begun = false;
  const PauseAction note("handover.paused", [&] { has_begun = true; });
  counts.update(0, [&](std::uint64_t& count) {
    asking = start_asking();
    EXPECT_TRUE(eventually([&] { return has_begun.load(); }));
    table().write(kKeys, 3);
    stage().kill(kCoordinator);
    stage().restart(kCoordinator);
    wait_for_servers(3);
    stage().kill(server(0));
    count = 1;
  });
  Heap next = asking.get();
  EXPECT_EQ(Table(next).tally(kKeys), all(kKeys, 3));
  EXPECT_EQ(next.root<Counts>("counts").get(0), 1U);
}

TEST_F(Handover, OneWhoOnlyWaitsGetsTheHeapWhenItIsClosed) {
  start_patient(2);
  open_with_unsaved_writes();
  auto waiting = std::async(std::launch::async, [] { return open_heap({.wait_for_owner = 5min}); });
  EXPECT_THROW(open_heap({.wait_for_owner = 300ms}), HeapInUse);
  open_heap({.key_file = pool().tenant_key_file("other"), .ask_for_handover = true}).destroy();
  table().write(kKeys, 3);
  heap().close();
  Heap next = waiting.get();
  EXPECT_EQ(Table(next).tally(kKeys), all(kKeys, 3));
}

TEST_F(Handover, PassesOnWhatWasResidentAndFreesIt) {
  constexpr Keys kHot{4000, 10'000};
  start_patient(2);
  open_with({0, 10'000});
  table().read(kHot);
  const std::uint64_t committed_bytes = heap().stats().committed_bytes;
  std::atomic<bool> is_loaded = false;
  const PauseAction note("hot_keys.loaded", [&] { is_loaded = true; });
  Heap next = ask();
  Table same(next);
  same.write({4000, 5000}, 2);
  ASSERT_TRUE(eventually([&] { return is_loaded.load(); }));
  EXPECT_TRUE(eventually([&] { return same.count_local(kHot) > kHot.size() * 9 / 10; }));
  EXPECT_EQ(same.count_local({0, 4000}), 0U);
  EXPECT_EQ(same.tally(kHot), (Tally{{1, 5000}, {2, 1000}}));
  EXPECT_TRUE(
      eventually([&] { return heap().stats().committed_bytes + 2 * kMiB < committed_bytes; }));
}

TEST_F(Handover, AFlushIntervalSavesWithNoCall) {
  start_patient(2);
  EXPECT_THROW(open_heap({.flush_interval = -1ms}), InvalidArgument);
  EXPECT_THROW(open_heap({.wait_for_owner = -1ms}), InvalidArgument);
  const auto flushes = std::make_shared<std::atomic<int>>();
  const PauseAction count("interval.flushed", [flushes] { ++*flushes; });
  open({.flush_interval = 10ms});
  table().write(kKeys, 1);
  const int before = *flushes;
  ASSERT_TRUE(eventually([&] { return *flushes >= before + 2; }));
  Heap next = open_heap({.take_over = true, .wait_for_owner = 0ms});
  EXPECT_EQ(Table(next).tally(kKeys), all(kKeys, 1));
}

}  // namespace
}  // namespace farheap::faults
