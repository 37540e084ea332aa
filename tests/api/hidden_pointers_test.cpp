// A program whose codec could hide a pointer cannot collect.
#include <gmock/gmock.h>
#include <unistd.h>

#include <sstream>

#include "farheap/farheap.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::hidden_pointers {

struct Spelt {
  Ptr<int> pointer;
};
struct OnlyRead {
  Ptr<int> pointer;
};
struct Reversed {
  Ptr<int> pointer;
};
struct Inherited {
  Ptr<int> pointer;
};
template <class Padding>
struct Named {
  Ptr<int> pointer;
};
using LongNamed = Named<std::make_index_sequence<300>>;

}  // namespace farheap::testing::hidden_pointers

template <>
struct farheap::Codec<farheap::testing::hidden_pointers::Spelt> {
  using Spelt = testing::hidden_pointers::Spelt;

  static void encode(const Spelt& value, std::string& out) {
    const ObjectId id = value.pointer.id();
    out.append(std::to_string(id.heap)).append(" ").append(std::to_string(id.number));
  }
  static Spelt decode(std::string_view bytes) {
    ObjectId id;
    std::istringstream(std::string(bytes)) >> id.heap >> id.number;
    return {Ptr<int>(id)};
  }
};

template <>
struct farheap::Codec<farheap::testing::hidden_pointers::OnlyRead> {
  using OnlyRead = testing::hidden_pointers::OnlyRead;

  static void encode(const OnlyRead& /*value*/, std::string& /*out*/) {}
  static OnlyRead decode(std::string_view /*bytes*/) { return {}; }
};

template <>
struct farheap::Codec<farheap::testing::hidden_pointers::Reversed>
    : FieldCodec<testing::hidden_pointers::Reversed> {
  using Reversed = testing::hidden_pointers::Reversed;

  static void encode(const Reversed& value, std::string& out) {
    std::string fields;
    FieldCodec::encode(value, fields);
    out.append(fields.rbegin(), fields.rend());
  }
  static Reversed decode(std::string_view bytes) {
    return FieldCodec::decode(std::string(bytes.rbegin(), bytes.rend()));
  }
};

template <>
struct farheap::Codec<farheap::testing::hidden_pointers::Inherited>
    : FieldCodec<testing::hidden_pointers::Inherited> {};

template <>
struct farheap::Codec<farheap::testing::hidden_pointers::LongNamed> {
  using LongNamed = testing::hidden_pointers::LongNamed;

  static void encode(const LongNamed& /*value*/, std::string& /*out*/) {}
  static LongNamed decode(std::string_view /*bytes*/) { return {}; }
};

namespace farheap::testing::hidden_pointers {
namespace {

using detail::may_hold_far_pointers;
static_assert(may_hold_far_pointers<std::vector<Spelt>>() && may_hold_far_pointers<ObjectId>());
static_assert(may_hold_far_pointers<std::unique_ptr<int>>());
static_assert(!may_hold_far_pointers<Person>() && !may_hold_far_pointers<std::chrono::seconds>());

const VictimRole kSpeller("speller", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  const UniquePtr<int> owner = make_unique<int>(heap, 7);
  heap.root<Spelt>("spelt").store({owner.get()});
  heap.flush();
  progress.flushed = 1;
  while (true) pause();
});

using HiddenPointersTest = SmallHeapTest;

TEST_F(HiddenPointersTest, KeepTheirObjectsThroughACrash) {
  Victim(kSpeller, 0).kill_when([](const Progress& now) { return now.flushed != 0; });
  EXPECT_THROW(Heap::collect("test", {}, kNoPointersElsewhere), UsageError);
  EXPECT_EQ(heap().root<Spelt>("spelt").load().pointer.load(), 7);
}

std::string refusal_to_collect() {
  open_small_heap().close();
  try {
    Heap::collect("test", {}, kNoPointersElsewhere);
  } catch (const UsageError& error) {
    return error.what();
  }
  return "";
}

TEST_F(HiddenPointersTest, ACodecCountsThoughTheProgramOnlyReadsThroughIt) {
  Stored<OnlyRead>::load("");
  EXPECT_THAT(refusal_to_collect(), ::testing::HasSubstr("OnlyRead"));
}

TEST_F(HiddenPointersTest, ACodecsTypeMayHaveANameThatIsLongerThanAKey) {
  Stored<LongNamed>::load("");
  EXPECT_EQ(heap().make<int>(1).load(), 1);
  close_heap();
  EXPECT_THAT(refusal_to_collect(), ::testing::HasSubstr("Named"));
}

TEST_F(HiddenPointersTest, ACodecThatDerivesFromFieldCodecCountsIfItHasItsOwnEncode) {
  std::string scratch;
  Stored<Reversed>::bytes({}, scratch);
  Stored<Inherited>::bytes({}, scratch);
  const std::string refusal = refusal_to_collect();
  EXPECT_THAT(refusal, ::testing::HasSubstr("Reversed"));
  EXPECT_THAT(refusal, ::testing::Not(::testing::HasSubstr("Inherited")));
}

TEST_F(HiddenPointersTest, TheHeapTellsOtherProgramsOfThem) {
  heap().make<int>(1);
  close_heap();
  EXPECT_TRUE(
      unwrap(heap().objects()).heap().space(7, "").unowned_handle().read(typeid(Spelt).name()));
  EXPECT_THAT(type_tag<Spelt>(), ::testing::HasSubstr("SpeltE 0 hides"));
  EXPECT_THAT(type_tag<Reversed>(), ::testing::HasSubstr("ReversedE 0 hides"));
}

}  // namespace
}  // namespace farheap::testing::hidden_pointers
