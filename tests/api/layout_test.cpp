// What a root notices of a change to its types. It needs no pool.
#include <gmock/gmock.h>

#include <array>
#include <atomic>
#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "farheap/shared_ptr.hpp"
#include "runtime/types/root_type.hpp"

namespace farheap::runtime {
namespace layouts {

using Int = std::int32_t;
using Long = std::int64_t;

// Each namespace is what one binary declares.
namespace before {
struct Pair {
  Long id, cents;
};
struct Padded {
  Long id;
  char grade;
};
struct Item {
  Int count;
};
struct Node {
  Ptr<Node> next;
  UniqueField<std::vector<Item>> items;
};
struct Bits {
  Long first, second;
  unsigned flag : 1;
};
struct Derived : Pair {
  Int count;
  float share;
};
class Hidden {
 public:
  Hidden() = default;
  explicit Hidden(Long value) : id(value) {}
  Long id = 0;
  char grade = 0;
};
struct Counted {
  static constexpr std::size_t kFarheapFields = 2;
  explicit Counted(Long value) : id(value), cents(value) {}
  Long id, cents;
};
struct Text {
  std::string first, last;
};
struct Coded {
  std::string name;
  std::vector<Ptr<Item>> items;
};
struct Aligned {
  Int a, b;
  Long c;
  Int d, e;
  alignas(16) Int f;
};
enum class Side : std::uint8_t { kBuy, kSell };
enum Level { kLow, kHigh };
struct Flags {
  char tag;
  unsigned kind : 3;
  Side side : 1;
  bool urgent : 1;
};
}  // namespace before

namespace after {
struct Pair {
  Long cents, id;
};
struct Padded {
  Long id;
  char grade;
  char flags;
};
struct Item {
  Int count, price;
};
struct Node {
  Ptr<Node> next;
  UniqueField<std::vector<Item>> items;
};
struct Bits {
  Long second, first;
  unsigned flag : 1;
};
struct Derived : before::Pair {
  float share;
  Int count;
};
struct DerivedFromSwapped : Pair {
  Int count;
  float share;
};
class Hidden {
 public:
  Hidden() = default;
  explicit Hidden(Long value) : id(value) {}
  Long id = 0;
  char grade = 0;
  char flags = 0;
};
struct Counted {
  static constexpr std::size_t kFarheapFields = 2;
  explicit Counted(Long value) : cents(value), id(value) {}
  Long cents, id;
};
struct Text {
  std::string last, first;
};
struct Coded {
  Long added;
  std::vector<Ptr<Item>> items;
};
struct CodedWithSameItems {
  Long added;
  std::vector<Ptr<before::Item>> items;
};
struct Aligned {
  Int a, b;
  Long c;
  Int d;
  alignas(8) Int e;
  alignas(16) Int f;
};
struct Retyped {
  Long id;
  double cents;
};
struct Shrunk {
  Long id;
};
struct Renamed {
  Long id, cents;
};
enum class Side : std::uint8_t { kBuy, kHold, kSell };
enum class LongerSide : std::uint8_t { kBid, kSell, kHold };
template <class, char>
struct Outer {
  enum Level { kHigh, kLow };
};
struct WiderFlags {
  char tag;
  unsigned kind : 4;
  before::Side side : 1;
  bool urgent : 1;
};
struct ShiftedFlags {
  char tag;
  unsigned kind : 3;
  before::Side side : 1;
  bool : 1;
  bool urgent : 1;
};
}  // namespace after

template <class T>
struct Holder {
  T held;
};

namespace listed {
FARHEAP_ENUM(Aliased, int, kNew, kFirstClosed, kShipped = kFirstClosed);
FARHEAP_ENUM(AliasMoved, int, kNew, kFirstClosed, kRefunded = kFirstClosed, kShipped);
FARHEAP_ENUM(Status, int, kOk = 200, kGone = 404);
FARHEAP_ENUM(StatusSwapped, int, kGone = 200, kOk = 404);
FARHEAP_UNSCOPED_ENUM(Mask, signed char, kNone = -1, kRead = 1 << 2, kAll = Mask::kRead | 1, );
template <class T>
struct Outer {
  FARHEAP_ENUM(Inner, std::uint64_t, kSize = sizeof(T), kLast = UINT64_MAX);
};
}  // namespace listed

struct Undefined;
FARHEAP_AS_BYTES(Undefined);
enum class Colour : std::uint8_t { kRed };
struct [[gnu::packed]] Packed {
  char tag;
  Long number;
};
class Real {
 public:
  Real() = default;
  float value = 0;
  bool valid = false;
};
class Extended {
 public:
  Extended() = default;
  long double value = 0;
};
struct Tagged {
  enum { kNumber, kReal } tag;
  union {
    Long number;
    double real;
  };
};
struct Everything {
  bool flag;
  Colour colour;
  std::uint16_t grid[2][3];
  std::optional<double> maybe;
  Packed packed;
  Real real;
  Tagged tagged;
  before::Bits bits;
  before::Derived derived;
  std::chrono::seconds age;
  Ptr<Undefined> unknown;
  SharedField<std::map<std::string, before::Coded>> coded;
};

template <bool kHasCodec>
struct Place {
  Int store;
  char shelf;
};
template <class T>
struct Labelled {
  std::string label;
  T held;
};

template <class T>
struct AnyCodec {
  static void encode(const T& /*value*/, std::string& /*out*/) {}
  static T decode(std::string_view /*bytes*/) { return {}; }
};

}  // namespace layouts
}  // namespace farheap::runtime

namespace farheap {
template <>
struct Codec<runtime::layouts::Place<true>> : FieldCodec<runtime::layouts::Place<true>> {};
template <>
struct Codec<runtime::layouts::before::Coded>
    : runtime::layouts::AnyCodec<runtime::layouts::before::Coded> {};
template <>
struct Codec<runtime::layouts::after::Coded>
    : runtime::layouts::AnyCodec<runtime::layouts::after::Coded> {};
template <>
struct Codec<runtime::layouts::after::CodedWithSameItems>
    : runtime::layouts::AnyCodec<runtime::layouts::after::CodedWithSameItems> {};
}  // namespace farheap

namespace farheap::runtime::layouts {
namespace {

using ::testing::AllOf;
using ::testing::EndsWith;
using ::testing::HasSubstr;

template <class T>
RootType type_of() {
  return RootType::from_tag(type_tag<T>(), true);
}

// Two binaries would give their types one name, which one test program cannot.
template <class Old, class New>
std::string difference(Renaming renaming = Renaming::kAllowed) {
  RootType stored = type_of<Old>();
  stored.name = type_of<New>().name;
  return find_difference(stored, type_of<New>(), renaming).value_or("none");
}

TEST(LayoutTest, NamesFieldsThatAreSwappedAddedRemovedRetypedOrMoved) {
  EXPECT_EQ((difference<before::Pair, after::Pair>()),
            "field 1 of farheap::runtime::layouts::after::Pair was id, and is now cents");
  EXPECT_THAT((difference<before::Padded, after::Padded>()), EndsWith("Padded.flags is new"));
  EXPECT_THAT((difference<before::Pair, after::Shrunk>()), EndsWith("Shrunk.cents is gone"));
  EXPECT_THAT((difference<before::Pair, after::Retyped>()),
              EndsWith(".cents was int64, and is now float64"));
  EXPECT_THAT((difference<before::Aligned, after::Aligned>()),
              EndsWith(".e was at offset 20, and is now at offset 24"));
  EXPECT_THAT((difference<before::Text, after::Text>()), EndsWith("was first, and is now last"));
}

template <template <class> class Wrap>
void expect_swap_seen() {
  EXPECT_THAT((difference<Wrap<before::Pair>, Wrap<after::Pair>>()),
              EndsWith("was id, and is now cents"));
  EXPECT_EQ((difference<Wrap<before::Pair>, Wrap<after::Renamed>>()), "none");
}
template <class T>
using InArray = Holder<T[2]>;
template <class T>
using InStdArray = std::array<T, 2>;
template <class T>
using InVectors = std::vector<std::vector<T>>;
template <class T>
using InMap = std::map<std::string, T>;
template <class T>
using InTuple = std::tuple<Int, std::optional<T>>;
template <class T>
using InVariant = std::variant<Int, T>;
template <class T>
using BehindPointers = Ptr<Holder<UniqueField<SharedField<const T>>>>;

TEST(LayoutTest, SeesATypeWhereverItIsReached) {
  expect_swap_seen<Holder>();
  expect_swap_seen<InArray>();
  expect_swap_seen<InStdArray>();
  expect_swap_seen<InVectors>();
  expect_swap_seen<InMap>();
  expect_swap_seen<InTuple>();
  expect_swap_seen<InVariant>();
  expect_swap_seen<BehindPointers>();
  EXPECT_THAT((difference<before::Node, after::Node>()), EndsWith("Node.items)[].price is new"));
}

TEST(LayoutTest, SeesWhatItCanOfClassesThatAreNotPlainStructs) {
  EXPECT_THAT((difference<before::Bits, after::Bits>()), EndsWith("was first, and is now second"));
  EXPECT_THAT((difference<before::Derived, after::Derived>()),
              EndsWith("Derived.<1> was int32, and is now float32"));
  EXPECT_THAT((difference<before::Derived, after::DerivedFromSwapped>()),
              EndsWith("was id, and is now cents"));
  EXPECT_THAT((difference<before::Hidden, after::Hidden>()),
              HasSubstr("was laid out as xxxxxxxxx......., and is now laid out as xxxxxxxxxx."));
  EXPECT_THAT((difference<before::Counted, after::Counted>()),
              EndsWith("was id, and is now cents"));
}

TEST(LayoutTest, SeesBitFieldsThatGrowOrMove) {
  EXPECT_THAT((difference<before::Flags, after::WiderFlags>()),
              EndsWith("WiderFlags was 3-bit, and is now 4-bit"));
  EXPECT_THAT((difference<before::Flags, after::ShiftedFlags>()),
              EndsWith("1-bit was at offset 12, and is now at offset 13"));
}

TEST(LayoutTest, SeesEnumeratorsThatChangeTheirValues) {
  EXPECT_THAT((difference<Holder<before::Side>, Holder<after::Side>>()),
              AllOf(HasSubstr("the enumerator kSell of"), EndsWith(".held was 1, and is now 2")));
  EXPECT_THAT((difference<Holder<before::Level>, Holder<after::Outer<int, ','>::Level>>()),
              EndsWith(".held was 1, and is now 0"));
  EXPECT_EQ((difference<Holder<before::Side>, Holder<after::LongerSide>>()), "none");
}

TEST(LayoutTest, SeesEveryEnumeratorThatIsListed) {
  EXPECT_THAT((difference<listed::Aliased, listed::AliasMoved>()),
              AllOf(HasSubstr("the enumerator kShipped of"), EndsWith("was 1, and is now 2")));
  EXPECT_THAT((difference<listed::Status, listed::StatusSwapped>()),
              EndsWith("was 404, and is now 200"));
  EXPECT_THAT(type_of<listed::Mask>().layouts, EndsWith(" 1 kNone=-1,kRead=4,kAll=5\n\n"));
  EXPECT_THAT(type_of<listed::Outer<Int>::Inner>().layouts,
              EndsWith(" 8 kSize=4,kLast=18446744073709551615\n\n"));
  FARHEAP_ENUM(Local, short, kComma = ',', kNext);
  EXPECT_THAT(type_of<Local>().layouts, EndsWith(" 2 kComma=44,kNext=45\n\n"));
}

// The name and the layout are what release 0.4 stored for the plain enumeration.
TEST(LayoutTest, AcceptsAnEnumerationThatWasStoredBeforeItWasListed) {
  const RootType stored{
      true, "N7farheap7runtime7layouts6listed7AliasedE[4]",
      "enum N7farheap7runtime7layouts6listed7AliasedE 4 kNew=0,kFirstClosed=1\n\n"};
  EXPECT_EQ(find_difference(stored, type_of<listed::Aliased>(), Renaming::kRefused), std::nullopt);
}

TEST(LayoutTest, TellsAlternativesAndElementsApartByTheirTypesNames) {
  using Buy = before::Pair;
  using Sell = after::Renamed;
  using std::tuple;
  using std::variant;
  for (const Renaming renaming : {Renaming::kRefused, Renaming::kAllowed}) {
    EXPECT_THAT((difference<Holder<variant<Buy, Sell>>, Holder<variant<Sell, Buy>>>(renaming)),
                AllOf(HasSubstr(".held.<0> was"), EndsWith("after::Renamed")));
    EXPECT_NE((difference<tuple<Ptr<Buy>, Ptr<Sell>>, tuple<Ptr<Sell>, Ptr<Buy>>>(renaming)),
              "none");
  }
  EXPECT_NE((difference<variant<Int, Buy>, variant<Int, Sell>>(Renaming::kRefused)), "none");
  EXPECT_EQ((difference<variant<Int, Buy>, variant<Int, Sell>>(Renaming::kAllowed)), "none");
  EXPECT_EQ((difference<tuple<Buy, Buy>, tuple<Sell, Sell>>(Renaming::kRefused)), "none");
}

TEST(LayoutTest, AcceptsOneThatWasStoredWithoutBitFieldsAndEnumerators) {
  RootType stored = type_of<before::Flags>();
  stored.layouts =
      "struct N7farheap7runtime7layouts6before5FlagsE 4 - 1:tag:0 2 3 4\nint - 1 -\nuint - 4 -\n"
      "enum N7farheap7runtime7layouts6before4SideE 1 -\nbool - 1 -\n\n";
  EXPECT_EQ(find_difference(stored, type_of<before::Flags>(), Renaming::kRefused), std::nullopt);
}

TEST(LayoutTest, LeavesItsFieldsToACodecButNotWhatTheyPointTo) {
  EXPECT_EQ((difference<before::Coded, after::CodedWithSameItems>()), "none");
  EXPECT_THAT((difference<before::Coded, after::Coded>()), EndsWith("Coded.items[]).price is new"));
  EXPECT_THAT((difference<Ptr<before::Coded>, Ptr<before::Text>>()),
              HasSubstr("Coded through its Codec, and is now"));
}

TEST(LayoutTest, SeesACodecInAnOptionalOrVariantThatIsStoredPartByPart) {
  using std::optional;
  using std::variant;
  using std::vector;
  using Plain = Place<false>;
  using Coded = Place<true>;
  EXPECT_THAT((difference<Labelled<optional<Plain>>, Labelled<optional<Coded>>>()),
              EndsWith("through FieldCodec"));
  EXPECT_NE((difference<Labelled<optional<Coded>>, Labelled<optional<Plain>>>()), "none");
  EXPECT_NE((difference<Labelled<variant<Int, optional<Plain>>>,
                        Labelled<variant<Int, optional<Coded>>>>()),
            "none");
  EXPECT_NE((difference<Labelled<vector<optional<Plain>>>, Labelled<vector<optional<Coded>>>>()),
            "none");
  EXPECT_NE((difference<std::map<Int, Plain>, std::map<Int, Coded>>()), "none");
  // These are stored as their bytes.
  EXPECT_EQ((difference<Holder<optional<Plain>>, Holder<optional<Coded>>>()), "none");
  EXPECT_EQ((difference<Ptr<optional<Plain>>, Ptr<optional<Coded>>>()), "none");
  EXPECT_EQ((difference<Ptr<vector<optional<Plain>>>, Ptr<vector<optional<Coded>>>>()), "none");
}

TEST(LayoutTest, AgreesBothWaysWithOneThatHidesACodecInAnOptional) {
  const RootType now = type_of<Labelled<std::optional<Place<true>>>>();
  RootType released = now;
  released.layouts =
      "struct 8Labelled 0 - 1:label:0 2:held:0\nstandard basic_string 0 - 3\n"
      "standard optional 0 - 4\n" +
      std::string(std::is_signed_v<char> ? "int" : "uint") +
      " - 1 -\nstruct 5Place 8 - 5:store:0 3:shelf:4\nint - 4 -\n\n";
  EXPECT_EQ(find_difference(released, now, Renaming::kRefused), std::nullopt);
  EXPECT_EQ(find_difference(now, released, Renaming::kRefused), std::nullopt);
}

TEST(LayoutTest, KnowsByNameWhatItCannotSeeInto) {
  using std::chrono::milliseconds;
  using std::chrono::seconds;
  constexpr Renaming kStrict = Renaming::kRefused;
  EXPECT_THAT((difference<Holder<seconds>, Holder<milliseconds>>(kStrict)),
              HasSubstr(".held was std::chrono::duration"));
  EXPECT_NE((difference<Holder<Colour>, Holder<std::byte>>(kStrict)), "none");
  EXPECT_NE((difference<Ptr<Undefined>, Ptr<before::Pair>>(kStrict)), "none");
  EXPECT_NE((difference<Holder<Ptr<Int>>, Holder<UniqueField<Int>>>()), "none");
  EXPECT_EQ((difference<Holder<before::Pair>, Holder<after::Renamed>>(kStrict)), "none");
  EXPECT_EQ((difference<Holder<long>, Holder<long long>>(kStrict)), "none");
  EXPECT_EQ((difference<Holder<Int[2]>, Holder<std::array<Int, 2>>>(kStrict)), "none");
}

TEST(LayoutTest, ARenamingStillNeedsTheSameSizesAndNumbers) {
  const auto fits = [](const char* stored, const char* wanted) {
    return !find_difference(RootType{false, stored}, RootType{false, wanted}, Renaming::kAllowed);
  };
  EXPECT_TRUE(fits("HashMap<m[8],5Order[16]>", "HashMap<m[8],N2v15OrderE[16]>"));
  EXPECT_FALSE(fits("HashMap<m[8],5Order[16]>", "HashMap<m[8],7OrderV1[24]>"));
  EXPECT_FALSE(fits("HashMap<m[8],5Order[16]>", "HashMap<l[8],7OrderV1[16]>"));
  EXPECT_FALSE(fits("HashMap<m[8],5Order[16]>", "Cache<m[8],7OrderV1[16]>"));
  EXPECT_FALSE(fits("List<5Order>", "List<7OrderV1[parts]>"));
}

TEST(LayoutTest, RefusesTextThatIsNotALayout) {
  for (const char* text :
       {"", "int", "blob - 1 -", "int - x -", "array - 2 - 1", "struct - 1 - 0:a"}) {
    EXPECT_THROW(Layout{text}, TypeMismatch) << text;
  }
}

// Heaps keep this text, and every compiler must write the same.
TEST(LayoutTest, TheTextIsFixed) {
  EXPECT_THAT(type_of<Extended>().layouts, EndsWith(" 16 -\n\n"));
  const std::string text = type_of<Everything>().layouts;
  EXPECT_EQ(Layout(text).text() + "\n", text);
  EXPECT_EQ(text,
            "struct N7farheap7runtime7layouts10EverythingE 160 - 1:flag:0 2:colour:1 3:grid:2"
            " 4:maybe:16 5:packed:32 6:real:44 7:tagged:56 8:bits:72 9:derived:96"
            " 10:age:120 11:unknown:128 12:coded:144"
            R"(
bool - 1 -
enum N7farheap7runtime7layouts6ColourE 1 kRed=0
array - 2 - 13
standard optional 0 - 14
struct N7farheap7runtime7layouts6PackedE 9 - 15:tag:0 16:number:1
opaque N7farheap7runtime7layouts4RealE 8 xxxxx...
nameless N7farheap7runtime7layouts6TaggedE 16 - 17 18
struct N7farheap7runtime7layouts6before4BitsE 24 - 16:first:0 16:second:8 19:1-bit:128
nameless N7farheap7runtime7layouts6before7DerivedE 24 - 20 21 22
opaque NSt6chrono8durationIlSt5ratioILl1ELl1EEEE 8 xxxxxxxx
pointer Ptr 0 - 23
pointer SharedField 0 - 24
array - 3 - 25
float - 8 -
int - 1 -
int - 8 -
enum - 4 kNumber=0,kReal=1
opaque - 0 -
uint - 4 -
struct N7farheap7runtime7layouts6before4PairE 16 - 16:id:0 16:cents:8
int - 4 -
float - 4 -
incomplete N7farheap7runtime7layouts9UndefinedE 0 -
standard map 0 - 26
uint - 2 -
standard pair 0 as=26 27 28
standard basic_string 0 - 15
codec N7farheap7runtime7layouts6before5CodedE 0 hides 29
struct N7farheap7runtime7layouts6before5CodedE 0 - 27:name:0 30:items:0
standard vector 0 - 31
pointer Ptr 0 - 32
struct N7farheap7runtime7layouts6before4ItemE 4 - 21:count:0

)");
}

}  // namespace
}  // namespace farheap::runtime::layouts
