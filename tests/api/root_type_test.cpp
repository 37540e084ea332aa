// Roots that are opened, or migrated, by a program whose types have changed.
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <unistd.h>
#include <array>
#include <regex>
#include <stdexcept>
#include <string>
#include <variant>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"
#include "runtime/types/root_type.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

// These names are part of what earlier releases stored.
namespace shop {

struct Order {
  std::int64_t id, cents;
};
struct Swapped {
  std::int64_t cents, id;
};
struct OrderV0 {
  std::int64_t id, cents;
};
struct Noted {
  std::int64_t id, cents;
  std::string note;
};
struct Item {
  std::int32_t count;
};
struct GrownItem {
  std::int32_t count, price;
};
template <class Element>
struct Basket {
  farheap::Ptr<std::vector<Element>> items;
};
FARHEAP_ENUM(Colour, std::uint8_t, kRed);
struct Painted {
  std::variant<int, Colour> colour;
};

}  // namespace shop

namespace farheap::testing {
namespace {

using shop::Noted;
using shop::Order;
using shop::OrderV0;
using shop::Swapped;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

template <class T>
using MapOf = HashMap<std::int64_t, T>;

// A container in a binary whose changed structs have kept their names.
template <class New>
struct WithOldNames : New {
  using New::New;
  static std::string type_tag() {
    std::string tag = New::type_tag();
    for (const auto& [from, to] : {std::pair("7Swapped", "5Order"), {"9GrownItem", "4Item"}}) {
      const std::size_t at = tag.find(from);
      if (at != std::string::npos) tag.replace(at, std::strlen(from), to);
    }
    return tag;
  }
};

// A container in a binary whose compiler has given the type `Local` another name.
template <class Container, class Local>
std::string tag_with_name(const std::string& mangled) {
  return absl::StrReplaceAll(Container::type_tag(), {{typeid(Local).name(), mangled}});
}

void fill_orders(Heap& heap, std::int64_t count) {
  auto orders = heap.root<MapOf<Order>>("orders");
  for (std::int64_t id = 0; id < count; ++id) orders.put(id, {id, id * 10});
}

bool add_notes(Heap& heap) {
  return migrate_root<MapOf<OrderV0>, MapOf<Noted>>(heap, "orders", 1, [](auto& old, auto& fresh) {
    for (const auto& [id, order] : old) fresh.put(id, {order.id, order.cents + 1, "new"});
  });
}

void expect_noted(Heap& heap, std::int64_t count) {
  std::int64_t seen = 0;
  for (const auto& [id, order] : heap.root<MapOf<Noted>>("orders")) {
    seen += order.id == id && order.cents == (id * 10) + 1 && order.note == "new" ? 1 : count + 1;
  }
  EXPECT_EQ(seen, count);
}

class RootTypeTest : public SmallHeapTest {
 protected:
  template <class Old, class New, class... Arguments>
  void expect_refused(const std::string& difference, Arguments... arguments) {
    const std::string name = "root " + std::to_string(roots_++);
    heap().root<Old>(name, arguments...);
    close_heap();
    using Changed = WithOldNames<New>;
    EXPECT_THAT([&] { heap().root<Changed>(name, arguments...); },
                ThrowsMessage<TypeMismatch>(HasSubstr(difference)));
    EXPECT_NO_THROW(heap().root<Old>(name, arguments...));
  }

  ObjectSpace container(std::uint64_t id) {
    return ObjectSpace({std::shared_ptr<void>(), &unwrap(heap().objects()).heap().space(id, "")});
  }

  // The records are those that version 0.2.0 wrote for a `HashMap<std::int64_t, shop::Order>`.
  // Version 0.1.0 wrote the same but for the format.
  void store_as_released(std::string_view format, std::int64_t count) {
    const MapOf<Order> typed(heap().root_space("orders", "HashMap<l[8],N4shop5OrderE[16]>"));
    for (std::int64_t id = 0; id < count; ++id) typed.share().put(id, {id, id * 10});
    container(0).put("format", format);
    container(0).erase("id-rest");
    ASSERT_EQ(container(0).count(), 2);
    close_heap();
  }

 private:
  int roots_ = 0;
};

TEST_F(RootTypeTest, EveryContainerRefusesAChangedLayoutUnderTheSameName) {
  const std::string swap = "field 1 of shop::Swapped was id, and is now cents";
  expect_refused<MapOf<Order>, MapOf<Swapped>>(swap);
  expect_refused<HashMap<Order, int>, HashMap<Swapped, int>>(swap);
  expect_refused<MapOf<std::vector<Order>>, MapOf<std::vector<Swapped>>>(swap);
  expect_refused<Vector<Order>, Vector<Swapped>>(swap);
  expect_refused<Queue<Order>, Queue<Swapped>>(swap);
  expect_refused<List<Order>, List<Swapped>>(swap);
  expect_refused<Cache<int, Order>, Cache<int, Swapped>>(swap, 1 << 20);
  expect_refused<MapOf<shop::Basket<shop::Item>>, MapOf<shop::Basket<shop::GrownItem>>>(
      ".items)[].price is new");
}

TEST_F(RootTypeTest, ASingleObjectKeepsItsLayoutToo) {
  heap().root<Order>("one").store(Order{1, 2});
  close_heap();
  EXPECT_THAT([&] { heap().root<Swapped>("one"); },
              ThrowsMessage<TypeMismatch>(HasSubstr("was id, and is now cents")));
  EXPECT_EQ(heap().root<Order>("one").load().cents, 2);
}

TEST_F(RootTypeTest, ARootOfAnEarlierReleaseOpensOnceItsTypeIsConfirmed) {
  for (const char* format : {"1", "2"}) {
    store_as_released(format, 100);
    EXPECT_THROW((heap().root<WithOldNames<MapOf<Swapped>>>("orders")), TypeMismatch);
    EXPECT_THROW(heap().root<MapOf<Order>>("orders"), TypeMismatch);
    EXPECT_THROW(confirm_root_type<MapOf<int>>(heap(), "orders"), TypeMismatch);
    confirm_root_type<MapOf<Order>>(heap(), "orders");
    confirm_root_type<MapOf<Order>>(heap(), "absent");
    close_heap();
    EXPECT_EQ(heap().root_names(), std::vector<std::string>{"orders"});
    EXPECT_EQ(heap().root<MapOf<Order>>("orders").get(99)->cents, 990);
    close_heap();
    EXPECT_THROW((heap().root<WithOldNames<MapOf<Swapped>>>("orders")), TypeMismatch);
    heap().remove_root("orders");  // Its layout goes too, or the next round counts it.
  }
}

TEST_F(RootTypeTest, ARootOfAnEarlierReleaseNeedsNoConfirmingIfNothingCanBeMisread) {
  store_as_released("2", 0);
  EXPECT_TRUE(heap().root<MapOf<Order>>("orders").empty());

  using Lists = MapOf<std::vector<int>>;
  const std::string name = runtime::RootType::from_tag(Lists::type_tag(), false).name;
  Lists(heap().root_space("lists", name)).put(1, std::vector{2, 3});
  EXPECT_EQ(heap().root<Lists>("lists").get(1)->back(), 3);
}

TEST_F(RootTypeTest, ARootOfAnEarlierReleaseMigratesThoughOnlyItsLayoutChanged) {
  store_as_released("2", 100);
  using Changed = WithOldNames<MapOf<Swapped>>;
  for (const bool first_start : {true, false}) {
    const auto convert = [](auto& old, auto& fresh) {
      for (const auto& [id, order] : old) fresh.put(id, {.cents = order.cents, .id = order.id});
    };
    EXPECT_EQ((migrate_root<MapOf<OrderV0>, Changed>(heap(), "orders", 1, convert)), first_start);
    EXPECT_EQ(heap().root<Changed>("orders").get(7)->cents, 70);
    close_heap();
  }
}

TEST_F(RootTypeTest, MigratesOnceAndFreesTheOldContainer) {
  fill_orders(heap(), 200'000);  // More than the budget.
  const auto old = heap().root<MapOf<Order>>("orders");
  const std::uint64_t old_id = unwrap(old.space()).id();
  EXPECT_TRUE(add_notes(heap()));
  EXPECT_THROW(old.get(1), UsageError);
  close_heap();
  EXPECT_FALSE(add_notes(heap()));
  expect_noted(heap(), 200'000);
  EXPECT_THROW(heap().root<MapOf<Order>>("orders"), TypeMismatch);
  EXPECT_EQ(container(old_id).count(), 0);
  EXPECT_EQ(container(3).count(), 1) << "garbage, beside the mirrors";
}

TEST_F(RootTypeTest, StepsRunInOrderEvenWhereNoLayoutTellsThemApart) {
  const auto start = [&](const char* name) {
    const auto to_mills = [](OrderV0 old) { return OrderV0{old.id, old.cents * 10}; };
    const auto to_noted = [](OrderV0 old) { return Noted{old.id, old.cents, "new"}; };
    migrate_root<OrderV0, OrderV0>(heap(), name, 1, to_mills);
    migrate_root<OrderV0, Noted>(heap(), name, 2, to_noted);
    const std::int64_t cents = heap().root<Noted>(name).load(&Noted::cents);
    close_heap();
    return cents;
  };
  heap().root<Order>("kept").store(Order{1, 5});
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(start("kept"), 50);
    EXPECT_EQ(start("absent"), 0);
  }
  int objects = 0;
  heap().for_each_object([&](ObjectId, std::string_view) { ++objects; });
  EXPECT_EQ(objects, 2);
}

TEST_F(RootTypeTest, ARootThatWasMadeWithTheNewTypeIsNotConverted) {
  heap().root<MapOf<Noted>>("orders").put(0, {0, 1, "new"});
  EXPECT_FALSE(add_notes(heap()));
  expect_noted(heap(), 1);
}

TEST_F(RootTypeTest, ARootThatIsRemadeWithItsTypeKeepsItsVersion) {
  const auto migrate = [&] {
    const auto keep = [](OrderV0 old) { return OrderV0{old.id, old.cents}; };
    const auto to_cents = [](OrderV0 old) { return Order{old.id, old.cents * 100}; };
    migrate_root<OrderV0, OrderV0>(heap(), "price", 1, keep);
    migrate_root<OrderV0, Order>(heap(), "price", 2, to_cents);
  };
  migrate();
  for (const bool migrates_first : {true, false}) {
    if (migrates_first) migrate();
    heap().remove_root("price");
    heap().root<Order>("price").store(Order{1, 499});
    close_heap();
    migrate();
    EXPECT_EQ(heap().root<Order>("price").load().cents, 499);
    close_heap();
  }
  heap().remove_root("price");
  heap().root<OrderV0>("price").store(OrderV0{1, 5});
  migrate();
  EXPECT_EQ(heap().root<Order>("price").load().cents, 500)
      << "one of an old type is still converted";
}

bool add_note_to_one(Heap& heap) {
  return migrate_root<OrderV0, Noted>(heap, "one", 1,
                                      [](OrderV0 old) { return Noted{old.id, old.cents, "new"}; });
}

const VictimRole kObjectMigrator("object_migrator", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  add_note_to_one(heap);
  const Ptr<Noted> one = heap.root<Noted>("one");
  one.store({1, 1000, "saved"});
  one.evict();
  progress.flushed = 1;
  while (true) ::pause();
});

TEST_F(RootTypeTest, AWriteThatIsSavedAfterAnObjectsMigrationSurvivesACrash) {
  heap().root<Order>("one").store(Order{1, 2});
  close_heap();
  Victim(kObjectMigrator, 0).kill_when([](const Progress& now) { return now.flushed != 0; });
  EXPECT_FALSE(add_note_to_one(heap()));
  EXPECT_EQ(heap().root<Noted>("one").load().cents, 1000);
}

enum class StateV1 : std::uint8_t { kOpen };
enum class StateV2 : std::uint8_t { kOpen, kPaid };
enum class StateV3 : std::uint8_t { kOpen, kPaid, kShipped };
enum class StateV4 : std::uint8_t { kOpen, kPaid, kRefunded, kShipped };

// As in binaries that each call their enumeration `StateV0`.
template <class State>
struct States : MapOf<State> {
  using MapOf<State>::MapOf;
  static std::string type_tag() {
    return std::regex_replace(MapOf<State>::type_tag(), std::regex("StateV."), "StateV0");
  }
};

TEST_F(RootTypeTest, AnOlderProgramDoesNotMakeItForgetAnEnumerator) {
  heap().root<States<StateV1>>("states");
  heap().root<States<StateV2>>("states");
  heap().root<States<StateV3>>("states");
  close_heap();
  heap().root<States<StateV2>>("states");
  EXPECT_THAT([&] { heap().root<States<StateV4>>("states"); },
              ThrowsMessage<TypeMismatch>(HasSubstr("the enumerator kShipped")));
  EXPECT_NO_THROW(heap().root<States<StateV3>>("states"));
}

TEST_F(RootTypeTest, AMigrationThatThrowsChangesNothing) {
  fill_orders(heap(), 100);
  const auto nothing = [](auto& /*old*/, auto& /*fresh*/) {};
  EXPECT_THAT(([&] { migrate_root<MapOf<Swapped>, MapOf<Noted>>(heap(), "orders", 1, nothing); }),
              ThrowsMessage<TypeMismatch>(HasSubstr("was id, and is now cents")));
  EXPECT_THROW((migrate_root<MapOf<OrderV0>, MapOf<Noted>>(heap(), "orders", 0, nothing)),
               InvalidArgument);
  {
    const auto guard = heap().root<MapOf<Order>>("orders").find(1);
    EXPECT_THROW(add_notes(heap()), UsageError);
  }
  std::uint64_t fresh_id = 0;
  const auto failing = [&](auto& /*old*/, auto& fresh) {
    fresh_id = unwrap(fresh.space()).id();
    fresh.put(1, {});
    heap().flush();
    throw std::range_error("a bad order");
  };
  EXPECT_THROW((migrate_root<MapOf<OrderV0>, MapOf<Noted>>(heap(), "orders", 1, failing)),
               std::range_error);
  close_heap();
  EXPECT_EQ(container(fresh_id).count(), 0);
  EXPECT_EQ(heap().root<MapOf<Order>>("orders").size(), 100);
  EXPECT_TRUE(add_notes(heap()));
  expect_noted(heap(), 100);
}

TEST_F(RootTypeTest, MigratesBetweenContainersThatKeepLocalState) {
  auto orders = heap().root<Vector<Order>>("orders");
  for (std::int64_t id = 0; id < 5'000; ++id) orders.push_back({id, id});
  migrate_root<Vector<OrderV0>, List<Swapped>>(heap(), "orders", 1, [](auto& old, auto& fresh) {
    for (const OrderV0& order : old.scan()) fresh.push_back({order.cents + 1, order.id});
  });
  close_heap();
  const auto list = heap().root<List<Swapped>>("orders");
  EXPECT_EQ(list.size(), 5'000);
  EXPECT_EQ(list.back().cents, 5'000);
}

constexpr std::array kMigrationSteps{"migrate.filled", "migrate.saved", "root.unnamed",
                                     "root.freeing"};
constexpr std::int64_t kCrashOrders = 30'000;

const VictimRole kMigrator("migrator", [](Progress& progress, std::uint64_t step) {
  Heap heap = open_small_heap();
  const PauseAction stop(kMigrationSteps.at(step), [&] {
    progress.started = 1;
    while (true) ::pause();
  });
  add_notes(heap);
});

TEST_F(RootTypeTest, ACrashLeavesTheRootWhollyOldOrWhollyNew) {
  for (std::uint64_t step = 0; step < kMigrationSteps.size(); ++step) {
    SCOPED_TRACE(kMigrationSteps.at(step));
    fill_orders(heap(), kCrashOrders);
    close_heap();
    Victim(kMigrator, step).kill_when([](const Progress& progress) {
      return progress.started != 0;
    });
    const bool converted = add_notes(heap());
    EXPECT_TRUE(step == 2 || converted == (step < 2))
        << "only a switch in flight may go either way";
    expect_noted(heap(), kCrashOrders);
    heap().remove_root("orders");
    close_heap();
    EXPECT_EQ(container(3).count(), 1) << "garbage, beside the mirrors";
    EXPECT_EQ(container(0).count(), 3) << "layouts, beside the format and the IDs' two records";
  }
}

TEST_F(RootTypeTest, OrdinaryTypesSurviveEvictionAndARestartInEveryContainer) {
  using Key = std::pair<std::string, int>;
  using Value = std::tuple<std::optional<std::string>, std::vector<std::vector<int>>>;
  const auto value = [](int i) { return Value{pattern(i, 900), {{}, {i, i + 1}}}; };
  constexpr int kCount = 4'000;
  for (const bool writing : {true, false}) {
    auto map = heap().root<HashMap<Key, Value>>("map");
    auto cache = heap().root<Cache<Key, Value>>("cache", 1 << 30);
    auto vector = heap().root<Vector<Value>>("vector");
    auto list = heap().root<List<Value>>("list");
    auto queue = heap().root<Queue<Ptr<Value>>>("queue");
    for (int i = 0; i < kCount; ++i) {
      if (writing) {
        map.update({"k", i}, [&](Value& stored) { stored = value(i); });
        cache.put({"k", i}, value(i));
        vector.push_back(value(i));
        list.push_back(value(i));
        queue.push_back(heap().make<Value>(value(i)));
      } else {
        ASSERT_EQ(*map.find({"k", i}), value(i));
        ASSERT_EQ(cache.get({"k", i}), value(i));
        ASSERT_EQ(vector.at(i), value(i));
        ASSERT_EQ(list.pop_front(), value(i));
        ASSERT_EQ(queue.pop_front()->load(), value(i));
      }
    }
    close_heap();
  }
}

// GCC and Clang gave these names to the same types in the same source.
TEST_F(RootTypeTest, ATypeInALambdaIsKnownHoweverTheLambdaIsNamed) {
  const std::array<std::pair<std::string, std::string>, 5> names{{
      {"ZZ4mainENKUlvE0_clEvE5Order", "ZZ4mainENK3$_3clEvE5Order"},
      {"1WIZZ4mainENKUlvE0_clEvE5OrderE", "1WIZZ4mainENK3$_3clEvE5OrderE"},
      {"ZNK1gMUlvE_clEvE1G", "ZNK3$_1clEvE1G"},
      {"ZZZ4mainENKUlvE0_clEvENKUlvE_clEvE1N", "ZZZ4mainENK3$_3clEvENKUlvE_clEvE1N"},
      {"ZZ4mainENKUlT_E1_clIiEEDaS_E1A", "ZZ4mainENK3$_0clIiEEDaT_E1A"},
  }};
  const auto check = [&](const std::string& kind, auto tag_with) {
    for (std::size_t i = 0; i < names.size(); ++i) {
      const std::string root = kind + std::to_string(i);
      heap().root_space(root, tag_with(names[i].first));
      EXPECT_NO_THROW(heap().root_space(root, tag_with(names[i].second))) << root;
      const std::string& other = names[(i + 1) % names.size()].second;
      EXPECT_THROW(heap().root_space(root, tag_with(other)), TypeMismatch) << root;
    }
  };
  check("struct", tag_with_name<MapOf<Order>, Order>);
  check("enum", tag_with_name<MapOf<shop::Painted>, shop::Colour>);
  EXPECT_THROW(
      heap().root_space("struct0", tag_with_name<MapOf<Swapped>, Swapped>(names[0].second)),
      TypeMismatch);
  EXPECT_THROW(heap().root_space("struct0", tag_with_name<MapOf<Order>, Order>("5Order")),
               TypeMismatch);
}

}  // namespace
}  // namespace farheap::testing
