// What a root takes without being told, and what vouching changes. tests/refused has the rest.
#include <gmock/gmock.h>

#include <bitset>
#include <chrono>
#include <complex>
#include <variant>

#include "farheap/hash_map.hpp"
#include "farheap/shared_ptr.hpp"
#include "runtime/types/root_type.hpp"
#include "support/small_heap.hpp"

// Types in the library's namespace are exempt.
namespace vouching {

enum class Plain : std::uint8_t { kFirst, kSecond };
enum class Vouched : std::uint8_t { kFirst, kSecond };
enum class Coded : std::uint8_t { kOnly };
FARHEAP_ENUM(Listed, std::uint8_t, kFirst, kSecond);

template <class T, int kWhich = 0>
class Hiding {
 public:
  T value{};

 private:
  [[maybe_unused]] std::int64_t hidden_ = 0;
};
using VouchedClass = Hiding<std::int64_t, 1>;

struct Nothing {};
struct OneFlag {
  int id;
  bool flag : 1;
};
struct Everything {
  std::vector<Everything> children;
  farheap::UniqueField<Everything> next;
  farheap::Ptr<std::byte> bytes;
  std::chrono::sys_seconds time;
  std::chrono::year_month_day date;
  std::bitset<70> bits;
  std::complex<double> number;
  std::variant<std::monostate, Nothing, OneFlag> choice;
  Listed listed;
  Vouched vouched;
  Coded coded;
  VouchedClass hiding;
};

using Field = farheap::UniqueField<int>;
struct Base {
  int id;
};
struct Derived : Base {
  std::optional<Field> field;
};
union Either {
  std::int64_t number;
  farheap::SharedField<int> field;
};
struct Far {
  char before[20000];
  Field field;
};
struct Listing : Derived {
  void for_each_owned(auto visit) const { visit(field); }
};

}  // namespace vouching

template <>
struct farheap::Codec<vouching::Vouched> : farheap::AsBytes {};
template <>
struct farheap::Codec<vouching::VouchedClass> : farheap::AsBytes {};
template <>
struct farheap::Codec<vouching::Coded> {
  static constexpr bool kShowsPointers = true;
  static void encode(const vouching::Coded& /*value*/, std::string& /*out*/) {}
  static vouching::Coded decode(std::string_view /*bytes*/) { return {}; }
};

namespace vouching {
namespace {

using farheap::StorableKey;
using farheap::detail::hides_owning_field;

static_assert(hides_owning_field<Hiding<Field>>() && hides_owning_field<Hiding<Far>>());
static_assert(hides_owning_field<std::vector<Derived>>() && hides_owning_field<Either>());
static_assert(!hides_owning_field<Hiding<farheap::Ptr<int>>>() && !hides_owning_field<Listing>());
static_assert(!hides_owning_field<Everything>() && sizeof(Field) == sizeof(farheap::ObjectId));

// Even in a temporary, a key that held an address would be compared by it.
union Cell {
  std::int64_t number;
  const char* text;
};
static_assert(!StorableKey<Cell> && !StorableKey<Hiding<std::array<const char*, 2>>>);
static_assert(StorableKey<VouchedClass> && StorableKey<Plain> && StorableKey<farheap::Ptr<Plain>>);

template <class T>
std::string root_name() {
  return farheap::runtime::RootType::from_tag(farheap::type_tag<T>(), true).name;
}

using VouchingTest = farheap::testing::SmallHeapTest;

TEST_F(VouchingTest, NeitherFormChangesARootsName) {
  EXPECT_EQ(root_name<Listed>(), "N8vouching6ListedE[1]");
  EXPECT_EQ(root_name<Vouched>(), "N8vouching7VouchedE[1]");
  EXPECT_EQ(root_name<VouchedClass>(), "N8vouching6HidingIlLi1EEE[16]");
}

TEST_F(VouchingTest, ARootTakesWhatItSeesOrIsVouchedFor) {
  struct Local : Base {
    int more;
  };
  FARHEAP_AS_BYTES(Local);
  heap().root<Local>("local").store({{1}, 2});
  heap().root<Everything>("all").update([](Everything& all) { all.listed = Listed::kSecond; });
  close_heap();
  EXPECT_EQ(heap().root<Local>("local").load().more, 2);
  EXPECT_EQ(heap().root<Everything>("all").load().listed, Listed::kSecond);
}

TEST_F(VouchingTest, ATemporaryNeedsNeither) {
  auto map = heap().temporary<farheap::HashMap<Plain, Hiding<Plain>>>();
  map.update(Plain::kFirst, [](Hiding<Plain>& each) { each.value = Plain::kSecond; });
  EXPECT_EQ(map.get(Plain::kFirst).value().value, Plain::kSecond);
}

}  // namespace
}  // namespace vouching
