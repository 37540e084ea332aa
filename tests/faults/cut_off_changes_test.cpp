// A call on many elements whose pool fails it does all of its work, or throws and does none.
#include "farheap/list.hpp"
#include "farheap/unique_ptr.hpp"
#include "farheap/vector.hpp"
#include "faults/fault_test.hpp"

namespace farheap::faults::cut_off_changes {
namespace {

using Field = UniqueField<int>;

class CutOffChange : public FaultTest {
 protected:
  void SetUp() override {
    start(2);
    open({.timeout = kShortDeadline});
  }
  void cut_off() {
    heap().flush();
    for (const std::size_t index : {0, 1}) stage().pause(server(index));
  }
  void heal() {
    stage().heal();
    insist([&] { heap().flush(); });
  }
  template <class Container>
  Container filled(int count) {
    auto fields = heap().root<Container>("fields");
    for (int i = 0; i < count; ++i) fields.push_back(Field(make_unique<int>(heap(), i)));
    return fields;
  }
  void expect_all_freed() {
    heal();
    std::size_t objects = 0;
    heap().for_each_object([&](ObjectId, std::string_view) { ++objects; });
    EXPECT_EQ(objects, 0U);
  }
};

TEST_F(CutOffChange, AListIsClearedWholeAndFreedLater) {
  auto list = filled<List<Field>>(100);
  const auto last = std::prev(list.end());
  (*std::next(list.begin(), 50)).evict();
  cut_off();
  list.clear();
  EXPECT_EQ(list.size(), 0U);
  EXPECT_TRUE(list.begin() == list.end());
  EXPECT_THROW(*last = Field(), NotFound);
  EXPECT_THROW(list.erase(last), NotFound);
  expect_all_freed();
  EXPECT_EQ(list.space().count(), 2U);
}

}  // namespace
}  // namespace farheap::faults::cut_off_changes
