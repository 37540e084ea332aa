// Collecting a heap that another program wrote, with codecs that this one may lack.
#include <gmock/gmock.h>

#include <string>

#include "farheap/farheap.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"
#include "support/small_heap.hpp"

// The name is part of the stored records below.
struct Vouched {
  farheap::Ptr<int> pointer;
};

template <>
struct farheap::Codec<Vouched> {
  static constexpr bool kShowsPointers = true;
  static constexpr bool kOldValuesShowPointers = true;
  static void encode(const Vouched& value, std::string& out) {
    FieldCodec<Vouched>::encode(value, out);
  }
  static Vouched decode(std::string_view bytes) { return FieldCodec<Vouched>::decode(bytes); }
};

// An earlier build's codec wrote its pointer as digits.
struct Mended {
  farheap::Ptr<int> pointer;
};

template <>
struct farheap::Codec<Mended> {
  static constexpr bool kShowsPointers = true;
  static void encode(const Mended& value, std::string& out) {
    FieldCodec<Mended>::encode(value, out);
  }
  static Mended decode(std::string_view bytes) { return FieldCodec<Mended>::decode(bytes); }
};

namespace farheap::testing {
namespace {

class OthersCodecsTest : public SmallHeapTest {
 protected:
  /// Whether it refuses a heap that has this root, which is then removed.
  bool refuses_root(const std::string& name, const std::string& layouts) {
    heap().root_space("root", layouts.empty() ? name : name + '\x02' + layouts + "\n\x03");
    const bool refused = refuses();
    heap().abandon_root("root");
    return refused;
  }

  bool refuses() {
    const Ptr<int> hidden = heap().make<int>(7);
    close_heap();
    try {
      Heap::collect("test", {}, kNoPointersElsewhere);
    } catch (const UsageError&) {
      heap();
      EXPECT_EQ(hidden.load(), 7);
      return true;
    }
    return false;
  }
};

std::string with_pointer(const std::string& row) {
  return row + " 1\nstruct 5Other 0 - 2:notes:0\npointer Ptr 0 - 3\nint - 4 -\n";
}

TEST_F(OthersCodecsTest, ARootsLayoutSaysWhetherItsCodecsHidePointers) {
  EXPECT_TRUE(refuses_root("List<5Other>", with_pointer("codec 5Other 0 hides")));
  EXPECT_TRUE(refuses_root("List<5Other>", with_pointer("parts 5Other 0 hides")));
  EXPECT_FALSE(refuses_root("List<5Other>", with_pointer("codec 5Other 0 shows")));
  EXPECT_FALSE(refuses_root("List<5Other>", with_pointer("parts 5Other 0 shows")));
}

TEST_F(OthersCodecsTest, AnEarlierReleasesRootIsJudgedByItsFieldsOrByThisProgramsCodec) {
  type_tag<Vouched>();
  EXPECT_TRUE(refuses_root("List<5Other>", with_pointer("codec 5Other 0 -")));
  EXPECT_TRUE(refuses_root("List<5Other>", with_pointer("parts 5Other 0 -")));
  EXPECT_FALSE(refuses_root("List<7Vouched>", with_pointer("codec 7Vouched 0 -")));
  EXPECT_FALSE(
      refuses_root("List<5Other>", "codec 5Other 0 - 1\nstruct 5Other 0 - 2:n:0\nint - 4 -\n"));
  EXPECT_TRUE(refuses_root("HashMap<i[4],5Other>", ""));
  EXPECT_FALSE(refuses_root("HashMap<string,7Vouched>", ""));
  EXPECT_FALSE(refuses_root("HashMap<string,vector<5Other[16]>>", ""));
}

TEST_F(OthersCodecsTest, ACodecThatNowShowsPointersWaivesNothingOfThePast) {
  using Links = List<Mended>;
  std::string old_tag = Links::type_tag();
  heap().root_space("links", old_tag.replace(old_tag.find("shows"), 5, "hides"));
  heap().root<Links>("links");
  EXPECT_TRUE(refuses());
  migrate_root<Links, Links>(heap(), "links", 1, [](Links&, Links&) {});
  EXPECT_FALSE(refuses());

  EXPECT_TRUE(refuses_root("List<6Mended>", with_pointer("codec 6Mended 0 -")));
  heap().root_space("of 0.2", "List<6Mended>");
  confirm_root_type<Links>(heap(), "of 0.2");
  EXPECT_TRUE(refuses());
}

template <class Name>
constexpr bool kCollectsUnasked = requires(Name name) { Heap::collect(name); } ||
                                  requires(Name name) { Heap::collect(name, HeapOptions()); };
static_assert(!kCollectsUnasked<std::string>);

TEST_F(OthersCodecsTest, ACodecCountsThoughNoRootHasItsType) {
  const auto mark = [&](std::string_view type) {
    unwrap(heap().objects()).heap().space(7, "").unowned_handle().put(type, "");
  };
  mark("7Vouched");
  EXPECT_FALSE(refuses());
  mark("5Other");
  EXPECT_TRUE(refuses());
}

}  // namespace
}  // namespace farheap::testing
