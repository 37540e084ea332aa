// The rings between pipelines. A scripted keeper faces the real dispatcher, in simulated time.
#include "runtime/pipeline/ring.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <random>
#include <thread>
#include <utility>
#include <vector>

#include "client/read_routes.hpp"
#include "pipeline/loop_test.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/pipeline/dispatcher.hpp"
#include "runtime/pipeline/errand.hpp"

namespace farheap::runtime::ring_test {
namespace {

using detail::VisitRequest;

TEST(SlotQueueTest, PassesEachItemOnceAndWholeForManyLaps) {
  constexpr std::uint64_t kItems = 20'000;
  using Queue = SlotQueue<std::array<std::uint64_t, 3>, 64>;
  const auto label_of = [](std::uint64_t position) { return VisitLabel::kBlank - position; };
  Queue queue;
  std::atomic<std::uint64_t> taken = 0;
  const std::jthread writer([&] {
    for (std::uint64_t position = 0; position < kItems; ++position) {
      for (std::uint64_t seen = taken; position - seen == Queue::kSlots; seen = taken)
        std::this_thread::yield();
      queue.write(position, label_of(position), {position, ~position, position});
    }
  });
  std::uint64_t wrong = 0;
  for (; taken < kItems; std::this_thread::yield()) {
    taken = queue.read(taken, [&](std::uint64_t position, std::uint64_t label, const auto& body) {
      wrong += label != label_of(position) || body != std::array{position, ~position, position};
    });
  }
  EXPECT_EQ(wrong, 0);
  EXPECT_EQ(taken, kItems);
}

TEST(ReceiptTest, HasOneClaimantAndRefusesAVisitWhosePlaceHasPassedOn) {
  constexpr VisitNumber kNext = 1 + kVisitPlaces;
  Receipt receipt;
  ASSERT_TRUE(receipt.try_claim(1));
  EXPECT_FALSE(receipt.try_claim(1, VisitStage::kTakenBack));
  receipt.release(1, VisitStage::kQueued);
  ASSERT_TRUE(receipt.try_claim(1, VisitStage::kTakenBack));
  EXPECT_FALSE(receipt.try_claim(1));
  EXPECT_FALSE(receipt.lets_next_run(1));

  EXPECT_EQ(receipt.stage(kNext), VisitStage::kQueued);
  ASSERT_TRUE(receipt.try_claim(kNext));
  receipt.release(kNext, VisitStage::kQueued);
  EXPECT_FALSE(receipt.try_claim(1));
}

// A visit's note is its number among those of its key. Making it adds one.
struct Totals {
  std::uint64_t make(std::uint64_t key, std::uint64_t note) {
    EXPECT_EQ(note, made.at(key)++) << "key " << key;
    return note + 1;
  }
  std::array<std::uint64_t, 2000> made{};
};

// It does what the rules of a ring allow, at the worst times. A mood lasts for many steps.
class ScriptedKeeper {
 public:
  ScriptedKeeper(VisitRing& ring, Totals& totals, std::minstd_rand& random)
      : ring_(ring), totals_(totals), random_(random) {}

  void change_mood() {
    collects_ = random_() % 4 != 0;
    tells_ = random_() % 3 != 0;
    works_ = random_() % 4 != 0;
    ends_long_visits_ = random_() % 2 != 0;
    troubles_ = std::array{0U, 2U, 20U}.at(random_() % 3);
    if (random_() % 10 == 0) waiting_.clear();  // As when another member takes its place.
  }
  void calm_down() {
    collects_ = tells_ = works_ = ends_long_visits_ = true;
    troubles_ = 0;
  }
  void step() {
    if (collects_) collect();
    if (ends_long_visits_) {
      for (const Errand& errand : std::exchange(running_, {})) make(errand);
    }
    if (works_) {
      std::ranges::shuffle(waiting_, random_);
      for (const Errand& errand : std::exchange(waiting_, {})) try_run(errand);
    }
    EXPECT_LE(untold_.size(), decltype(ring_.outcomes)::kSlots);
    most_untold = std::max(most_untold, untold_.size());
    if (!tells_) return;
    for (const auto& [label, note] : std::exchange(untold_, {}))
      ring_.outcomes.write(ring_.outcomes_told++, label.word(), note);
  }

  std::uint64_t blanks = 0;
  std::uint64_t most_collected = 0;
  std::size_t most_untold = 0;

 private:
  void collect() {
    const auto take = [this](std::uint64_t position, std::uint64_t word, const VisitBody& body) {
      if (word == VisitLabel::kBlank) return static_cast<void>(++blanks);
      waiting_.push_back({.receipt = &ring_.receipt(position + 1),
                          .number = position + 1,
                          .key_word = body.key_word,
                          .note = body.note,
                          .after = VisitLabel::of(word).after});
    };
    const VisitNumber before = ring_.last_taken;
    ring_.last_taken = ring_.visits.read(before, take);
    most_collected = std::max(most_collected, ring_.last_taken - before);
  }
  void try_run(const Errand& errand) {
    if (!errand.has_turn()) {
      if (errand.receipt->is_queued(errand.number)) waiting_.push_back(errand);
      return;
    }
    if (!errand.try_claim()) return;
    if (random_() % 200 >= troubles_) return make(errand);
    switch (random_() % 3) {
      case 0:
        return running_.push_back(errand);
      case 1:
        return end(errand, VisitStage::kReturned, errand.note);
      default:
        errand.let_go();
        waiting_.push_back(errand);
    }
  }
  void make(const Errand& errand) {
    end(errand, VisitStage::kVisited, totals_.make(errand.key_word, errand.note));
  }
  void end(const Errand& errand, VisitStage stage, std::uint64_t note) {
    errand.receipt->release(errand.number, stage, note);
    untold_.emplace_back(OutcomeLabel{errand.number, stage == VisitStage::kVisited}, note);
  }

  VisitRing& ring_;
  Totals& totals_;
  std::minstd_rand& random_;
  bool collects_ = true;
  bool tells_ = true;
  bool works_ = true;
  bool ends_long_visits_ = true;
  unsigned troubles_ = 0;
  std::vector<Errand> waiting_;
  std::vector<Errand> running_;
  std::vector<std::pair<OutcomeLabel, std::uint64_t>> untold_;
};

// The part of a pipeline that feeds its dispatcher, and makes the visits that are given up.
class Sender : public LineStarter {
 public:
  Sender(const CoreSpace& space, const ShardDeal& deal, const Circle::Membership& membership,
         Totals& totals)
      : space_(space),
        totals_(totals),
        started_(totals.made),
        dispatcher_(space, deal, membership, settled_) {}

  std::size_t in_progress() const { return visits_.size() - finished_; }
  void start(std::uint64_t key) {
    Visit& visit = visits_.emplace_back();
    visit.requests = {&visit.request, 1};
    visit.unfinished = 1;
    visit.key = key;
    visit.number = visit.request.note = started_.at(key)++;
    visit.request.key = {reinterpret_cast<const char*>(&visit.key), sizeof visit.key};
    visit.request.batch = &visit;
    lines_.reserve(1);
    // The heap's own hash would differ from run to run.
    lines_.enter(visit.request, KeyLines::line_of(space_, key * 0x9e3779b97f4a7c15), *this);
    start_in_turn(visit.request);
  }
  void start_in_turn(detail::PlaceInLine& place) override {
    unsent_.push_back(&static_cast<VisitRequest&>(place));
  }
  void step(const Roster::View& view, Instant now) {
    dispatcher_.follow(view, now);
    for (; !unsent_.empty() && dispatcher_.has_room(); unsent_.pop_front()) {
      dispatcher_.queue({unsent_.front(), 1});
      dispatcher_.send();
    }
    dispatcher_.send();
    dispatcher_.settle(now, false);
    for (VisitRequest* request : std::exchange(settled_.given_up, {})) {
      request->note = totals_.make(static_cast<Visit*>(request->batch)->key, request->note);
      settled_.finish(*request, VisitOutcome::kVisited);
    }
    for (const detail::VisitBatch* batch : std::exchange(settled_.batches, {})) {
      EXPECT_EQ(batch->requests[0].note, static_cast<const Visit*>(batch)->number + 1);
      ++finished_;
    }
  }

 private:
  struct Visit : detail::VisitBatch {
    VisitRequest request;
    std::uint64_t key = 0;
    std::uint64_t number = 0;
  };

  const CoreSpace& space_;
  Totals& totals_;
  decltype(Totals::made) started_;
  KeyLines lines_;
  Settled settled_{lines_, *this};
  Dispatcher dispatcher_;
  std::deque<Visit> visits_;
  std::deque<VisitRequest*> unsent_;
  std::size_t finished_ = 0;
};

using RingTest = testing::LoopTest;

TEST_F(RingTest, EachVisitIsMadeOnceAndInOrderWhateverItsKeepersDo) {
  static constexpr detail::VisitorCalls kCalls{};
  const testing::Tabs map = fill(0);
  const Circle::Membership own(map.space(), kCalls, nullptr, 0);
  const Circle::Membership other(map.space(), kCalls, nullptr, 1);
  const std::array rings{&own.circle().open_ring(own.index(), own.index()),
                         &own.circle().open_ring(own.index(), other.index())};
  client::ReadRoutes routes;
  routes.servers.push_back({1});
  routes.shards.push_back({1, {0}});
  ShardDeal deal(2);
  deal.follow(routes);
  std::minstd_rand random(1);
  Totals totals;
  std::array keepers{ScriptedKeeper(*rings[0], totals, random),
                     ScriptedKeeper(*rings[1], totals, random)};
  Roster::View view{
      .weights = {Shares::kLeastWeight, Shares::kFullWeight}, .shares = 2, .own_share = 0};
  Instant now = Instant() + std::chrono::hours(1);
  std::optional<Sender> sender;
  const auto step = [&] {
    sender->step(view, now += std::chrono::microseconds(random() % 60));
    for (ScriptedKeeper& keeper : keepers) keeper.step();
  };

  // Each sender takes up the rings where the last one left them.
  for (int senders = 0; senders < 20 && !HasFailure(); ++senders) {
    sender.emplace(core_of(map.space()), deal, own, totals);
    for (int moods = 0; moods < 15 && !HasFailure(); ++moods) {
      for (ScriptedKeeper& keeper : keepers) keeper.change_mood();
      view.prompt_keepers[1] = random() % 8 == 0 ? Roster::kNobody : 1;
      ++view.revision;
      const std::uint64_t keys = random() % 3 == 0 ? 20 : totals.made.size();
      for (int steps = 0; steps < 30; ++steps) {
        for (auto visits = random() % 150; visits != 0 && sender->in_progress() < 800; --visits)
          sender->start(random() % keys);
        step();
      }
    }
    for (ScriptedKeeper& keeper : keepers) keeper.calm_down();
    for (int steps = 0; sender->in_progress() != 0; ++steps) {
      ASSERT_LT(steps, 10'000);
      step();
    }
    step();
    sender.reset();
    for (const VisitRing* ring : rings) {
      ASSERT_EQ(ring->last_taken, ring->sending.last_sent);
      ASSERT_EQ(ring->outcomes_told + ring->sending.without_outcome, ring->sending.last_sent);
    }
  }
  for (const ScriptedKeeper& keeper : keepers) {
    EXPECT_GT(keeper.blanks, 0);
    EXPECT_EQ(keeper.most_collected, decltype(VisitRing::visits)::kSlots);
  }
  EXPECT_EQ(std::max(keepers[0].most_untold, keepers[1].most_untold), kVisitPlaces);
}

// Four keepers have a server each. The first two servers share their shards with the last two.
TEST_F(RingTest, ALateKeepersVisitsGoToThoseWhoseServersHaveThemAndKeepTheirOrder) {
  static constexpr detail::VisitorCalls kCalls{};
  constexpr std::uint32_t kKeepers = 4;
  const testing::Tabs map = fill(0);
  std::minstd_rand random(1);
  Totals totals;
  client::ReadRoutes routes;
  Roster::View view{.shares = kKeepers, .own_share = 0};
  std::deque<Circle::Membership> members;
  std::vector<ScriptedKeeper> keepers;
  std::vector<const VisitRing*> rings;
  for (std::uint32_t keeper = 0; keeper < kKeepers; ++keeper) {
    const Circle::Membership& member = members.emplace_back(map.space(), kCalls, nullptr, keeper);
    VisitRing& ring = member.circle().open_ring(members.front().index(), member.index());
    keepers.emplace_back(ring, totals, random);
    rings.push_back(&ring);
    routes.servers.push_back({keeper + 1});
    routes.shards.push_back({2, {keeper % 2, 2 + (keeper / 2)}});
    view.weights.at(keeper) = Shares::kFullWeight;
    view.prompt_keepers.at(keeper) = keeper;
  }
  ShardDeal deal(kKeepers);
  deal.follow(routes);
  Sender sender(core_of(map.space()), deal, members.front(), totals);
  Instant now = Instant() + std::chrono::hours(1);
  const auto step = [&] {
    sender.step(view, now += std::chrono::microseconds(20));
    for (ScriptedKeeper& keeper : keepers) keeper.step();
  };
  const auto visit_each_key = [&] {
    ++view.revision;
    for (std::uint64_t key = 0; key < 100; ++key) sender.start(key);
    while (sender.in_progress() != 0) step();
  };

  visit_each_key();
  const VisitNumber own_visits = rings[0]->last_taken;
  const VisitNumber late_visits = rings[1]->last_taken;
  ASSERT_GT(late_visits, 0);
  view.prompt_keepers[1] = Roster::kNobody;
  visit_each_key();
  EXPECT_EQ(rings[0]->last_taken, 2 * own_visits);
  EXPECT_EQ(rings[1]->last_taken, late_visits);

  for (int moods = 0; moods < 100 && !HasFailure(); ++moods) {
    for (std::uint32_t keeper = 0; keeper < kKeepers; ++keeper) {
      keepers[keeper].change_mood();
      view.prompt_keepers.at(keeper) = random() % 4 == 0 ? Roster::kNobody : keeper;
    }
    ++view.revision;
    for (int steps = 0; steps < 10; ++steps) {
      for (auto visits = random() % 50; visits != 0 && sender.in_progress() < 400; --visits)
        sender.start(random() % 40);
      step();
    }
  }
  for (ScriptedKeeper& keeper : keepers) keeper.calm_down();
  for (int steps = 0; sender.in_progress() != 0; ++steps) {
    ASSERT_LT(steps, 10'000);
    step();
  }
}

}  // namespace
}  // namespace farheap::runtime::ring_test
