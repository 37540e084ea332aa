// An owning field moves and ends as a `std::unique_ptr` does, and is stored as it always was.
#include <array>
#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <tuple>
#include <utility>
#include <variant>
#include <vector>

#include "farheap/hash_map.hpp"
#include "farheap/list.hpp"
#include "farheap/shared_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::moved_fields {

using Field = UniqueField<int>;

struct Desk {
  Field waiting, running;
};
struct Wrapped {
  std::optional<Field> optional;
  std::variant<int, SharedField<int>> variant;
  std::array<Desk, 2> array;
};
struct WithDestructor {  // NOLINT(*-special-member-functions)
  ~WithDestructor() {}   // NOLINT(*-use-equals-default)
  Field field;
};
struct WithDefaults {  // NOLINT(*-special-member-functions)
  ~WithDefaults() = default;
  Field field;
};
struct WithAssignment {  // NOLINT(*-special-member-functions)
  WithAssignment& operator=(const WithAssignment& other);
  Field field;
};
struct MoveOnly {  // NOLINT(*-special-member-functions)
  static constexpr std::size_t kFarheapFields = 2;
  MoveOnly() = default;
  MoveOnly(MoveOnly&&) = default;
  MoveOnly& operator=(MoveOnly&&) = default;

  std::string name;
  Field field;
};
struct Ticket {  // NOLINT(*-special-member-functions)
  static constexpr std::size_t kFarheapFields = 1;
  Ticket() = default;
  Ticket(Ticket&&) = default;
  Ticket& operator=(Ticket&&) = default;

  Field field;
};
struct Booth {
  std::optional<Ticket> ticket;
};
struct HalfListed {
  Field listed, omitted;
  void for_each_owned(auto visit) const { visit(listed); }
};
struct LongerRow : std::array<Field, 1> {
  Field omitted;
};
struct Archived {
  Field field;
};

}  // namespace farheap::testing::moved_fields

template <>
struct farheap::Codec<farheap::testing::moved_fields::Archived> {
  static constexpr bool kLeavesOwnedToCollect = true;
};

namespace farheap::testing::moved_fields {
namespace {

static_assert(sizeof(Field) == 16 && Flat<Field> && Flat<Desk> && Flat<Wrapped>);
static_assert(Flat<WithDefaults> && Sequence<std::vector<Wrapped>>);
static_assert(Encoded<std::pair<int, Field>> && Encoded<std::tuple<Field>>);
static_assert(Encoded<WithDestructor> && !Flat<WithAssignment>);

class MovedFieldsTest : public SmallHeapTest {
 protected:
  void SetUp() override {
    SmallHeapTest::SetUp();
    desks().put(1, Desk{fresh(100), {}});
  }
  HashMap<int, Desk> desks() { return heap().root<HashMap<int, Desk>>("desks"); }
  Field fresh(int value) { return make_unique<int>(heap(), value); }
  std::uint64_t objects() {
    std::uint64_t count = 0;
    heap().for_each_object([&](ObjectId, std::string_view) { ++count; });
    return count;
  }
};

TEST_F(MovedFieldsTest, OneThatIsMovedInAWriteIsNull) {
  {
    auto desk = desks().find_for_write(1);
    desk->running = std::move(desk->waiting);
  }
  EXPECT_FALSE(desks().get(1)->waiting);
  int paid = 0;
  for (int turn = 0; turn < 3; ++turn) {
    desks().update(1, [&](Desk& desk) {
      if (const Field job = std::move(desk.running)) paid += job.load();
    });
  }
  EXPECT_EQ(paid, 100);
  EXPECT_EQ(objects(), 0U);
}

TEST_F(MovedFieldsTest, OneThatIsMovedOutOfAWriteOwnsUnlessThatIsUndone) {
  Field job;
  const auto undone = [&](Desk& desk) {
    job = std::move(desk.waiting);
    throw std::runtime_error("undone");
  };
  EXPECT_THROW(desks().update(1, undone), std::runtime_error);
  job = desks().update(1, [](Desk& desk) { return std::move(desk.waiting); });
  heap().flush();
  EXPECT_EQ(job.load(), 100);
  job = {};
  EXPECT_EQ(objects(), 0U);
}

TEST_F(MovedFieldsTest, OneThatIsMovedOutOfAnOwnedOutlastsIt) {
  Desk kept;
  if (auto taken = desks().take(1)) kept = std::move(*taken);
  desks().put(1, std::move(kept));
  Desk again;
  if (auto taken = desks().take(1)) again = std::move(taken.value());
  desks().put(1, std::move(again));
  const Field job = std::move(desks().take(1)->waiting);
  EXPECT_EQ(job.load(), 100);
}

TEST_F(MovedFieldsTest, OneThatAnotherThreadMovesOutOfAGuardOwns) {
  Field job;
  if (auto desk = desks().find_for_write(1)) on_new_thread([&] { job = std::move(desk->waiting); });
  EXPECT_TRUE(job.exists());
  job = {};
  EXPECT_EQ(objects(), 0U);
}

TEST_F(MovedFieldsTest, OneThatItsClassOmitsIsRefused) {
  EXPECT_THROW(heap().make<HalfListed>(HalfListed{fresh(1), fresh(2)}), UsageError);
  EXPECT_THROW(heap().make<LongerRow>(LongerRow{{}, fresh(2)}), UsageError);
  EXPECT_EQ(objects(), 1U);
}

TEST_F(MovedFieldsTest, AVectorThatIsMovedOutOfAnUpdateOwns) {
  const auto inbox = heap().make<std::vector<Field>>(std::vector{fresh(1), fresh(2)});
  auto batch = inbox.update([](std::vector<Field>& mails) { return std::move(mails); });
  EXPECT_TRUE(batch.at(0).exists() && batch.at(1).exists());
  batch.clear();
  EXPECT_EQ(objects(), 2U);
}

TEST_F(MovedFieldsTest, ACopyFromTheSameUpdateDoesNotFreeIt) {
  std::vector<Desk> log;
  const Desk in_hand = desks().update(1, [&](Desk& desk) {
    log.push_back(Desk{desk});
    return std::move(desk);
  });
  log.clear();
  EXPECT_TRUE(in_hand.waiting.exists());
}

TEST_F(MovedFieldsTest, OneThatIsLeftToCollectInsideAnUpdateStays) {
  const Ptr<Archived> archived =
      desks().update(1, [&](Desk& desk) { return heap().make<Archived>(std::move(desk.waiting)); });
  EXPECT_TRUE(archived.load().field.exists());
}

TEST_F(MovedFieldsTest, ASharedOneOwnsWhateverElseHasItsObject) {
  using Share = SharedField<int>;
  for (const bool under_guards : {false, true}) {
    const Share blank = make_shared<int>(heap(), 7);
    const Ptr<Share> first = heap().make<Share>(blank);
    const Ptr<Share> second = heap().make<Share>(blank);
    Share kept;
    if (under_guards) {
      auto from = first.write();
      const auto twin = second.write();
      kept = std::move(*from);
    } else {
      kept = first.update([&](Share& share) { return std::exchange(share, blank); });
    }
    first.free(), second.free();
    EXPECT_TRUE(kept.exists()) << under_guards;
  }
  EXPECT_EQ(objects(), 1U);
}

// NOLINTBEGIN(bugprone-use-after-move)
TEST_F(MovedFieldsTest, OneThatAStoreRefusedInsideAWriteCanBeMovedOut) {
  auto done = heap().root<Vector<Desk>>("done");
  const Field copy = desks().get(1)->waiting;
  std::vector<Field> aside;
  const auto set_aside = [&](Desk& desk) {
    desk.running = Field(copy);
    EXPECT_THROW(done.push_back(std::move(desk)), UsageError);
    aside.push_back(std::exchange(desk, {}).waiting);
  };
  for (const int key : {2, 3}) desks().put(key, Desk{fresh(key), {}});
  desks().update(2, set_aside);
  if (auto desk = desks().find_for_write(3)) set_aside(*desk);
  for (const Field& field : aside) EXPECT_TRUE(field.exists());
  aside.clear();
  EXPECT_EQ(objects(), 1U);
}

TEST_F(MovedFieldsTest, ARefusedEmplaceLeavesItsArgument) {
  Desk desk{fresh(2), desks().get(1)->waiting};
  EXPECT_THROW(heap().root<Vector<Desk>>("vector").emplace_back(std::move(desk)), UsageError);
  EXPECT_THROW(heap().root<List<Desk>>("list").emplace_back(std::move(desk)), UsageError);
  EXPECT_THROW(desks().try_emplace(2, std::move(desk)), UsageError);
  EXPECT_THROW(heap().make<Desk>(std::move(desk)), UsageError);
  EXPECT_EQ(desk.waiting.load(), 2);
}
// NOLINTEND(bugprone-use-after-move)

TEST_F(MovedFieldsTest, AnOptionalFreesWhatAPopGaveIt) {
  std::optional<Desk> taken = desks().take(1);
  EXPECT_EQ(objects(), 1U);
  taken.reset();
  EXPECT_EQ(objects(), 0U);
}

TEST_F(MovedFieldsTest, EachAssignmentInAWriteFreesWhatItReplaces) {
  const auto edit = [&](Desk& desk) {
    for (int draft = 0; draft < 2; ++draft) desk.waiting = make_unique<int>(heap(), draft);
  };
  desks().update(1, edit);
  EXPECT_EQ(objects(), 1U);
  if (auto desk = desks().find_for_write(1)) edit(*desk);
  EXPECT_EQ(objects(), 1U);
}

TEST_F(MovedFieldsTest, AWriteGuardRefusesACopy) {
  Desk copy = *desks().get(1);
  desks().put(2, Desk{fresh(2), {}});
  if (auto desk = desks().find_for_write(2)) {
    EXPECT_THROW(desk->waiting = copy.waiting, UsageError);
    EXPECT_THROW(desk.assign(copy), UsageError);
  }
  EXPECT_EQ(desks().get(2)->waiting.load(), 2);
  desks().clear();
  copy = {};
  EXPECT_EQ(objects(), 0U);
}

TEST_F(MovedFieldsTest, AFlushTellsOfAFieldThatAWriteGuardDoubled) {
  if (auto desk = desks().find_for_write(1)) desk->running = desk->waiting;
  EXPECT_THROW(heap().flush(), UnseenFailure);
}

TEST_F(MovedFieldsTest, AValueThatCannotBeCopiedHandsOverItsObject) {
  auto map = heap().root<HashMap<int, MoveOnly>>("move only");
  MoveOnly value;
  value.field = fresh(7);
  map.put(1, std::move(value));
  EXPECT_EQ(map.take(1).value().field.load(), 7);
  EXPECT_EQ(objects(), 1U);
}

TEST_F(MovedFieldsTest, AnOptionalThatCannotBeCopiedIsStoredInPartsAsInRelease05) {
  static_assert(Flat<Ticket> && Encoded<Booth> && Encoded<std::optional<Ticket>>);
  auto booths = heap().root<HashMap<int, Booth>>("booths");
  booths.update(1, [&](Booth& booth) { booth.ticket.emplace().field = fresh(7); });
  EXPECT_EQ(booths.update(1, [](Booth& booth) { return booth.ticket->field.load(); }), 7);
  EXPECT_EQ(booths.take(1).value().ticket.value().field.load(), 7);
  EXPECT_EQ(objects(), 1U);
}

TEST_F(MovedFieldsTest, OneThatWasStoredWithASerialNumberKeepsItsObject) {
  const Ptr<int> object = heap().make<int>(7);
  ObjectId stored = object.id();
  stored.number |= std::uint64_t{0xE123} << 48;
  const Ptr<Field> root = heap().root<Field>("root");
  Ptr<ObjectId>(root.id()).store(stored);
  close_heap();
  EXPECT_EQ(Heap::collect("test", {}, kNoPointersElsewhere), 0U);
  heap();
  for (int i = 0; i < 2; ++i) EXPECT_EQ(root.load().load(), 7);
  root.store(Field());
  EXPECT_FALSE(object.exists());
}

}  // namespace
}  // namespace farheap::testing::moved_fields
