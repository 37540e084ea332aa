// A free that fails in the background is reported.
#include <gmock/gmock.h>

#include "farheap/unique_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::failed_free {

struct Document {
  std::string body;
  UniqueField<int> extra;
};
struct Entry {
  UniqueField<Document> document;
};

namespace {

using Entries = Vector<Entry>;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr const char* kReport = "could not free 1 of the objects";

class FailedFreeTest : public SmallHeapTest {
 protected:
  static HeapOptions roomy_options() {
    return {.runtime = Runtime({.budget_bytes = 16 * kSmallBudgetBytes})};
  }
  // To free the document is to read it, and it is too large for the small heap's budget.
  void SetUp() override {
    SmallHeapTest::SetUp();
    Heap roomy = Heap::open("test", roomy_options());
    roomy.root<Entries>("entries").push_back(Entry{make_unique<Document>(
        roomy, Document{std::string(kSmallBudgetBytes + 1, 'x'), make_unique<int>(roomy, 1)})});
    roomy.close();
  }
};

TEST_F(FailedFreeTest, TheNextFlushSavesAllAndThrowsOnce) {
  heap().root<Entries>("entries").clear();
  EXPECT_THAT([&] { heap().flush(); }, ThrowsMessage<Error>(HasSubstr(kReport)));
  heap().flush();
  close_heap();
  EXPECT_TRUE(heap().root<Entries>("entries").empty());
}

TEST_F(FailedFreeTest, ACloseThatReportsItHasClosed) {
  heap().root<Entries>("entries").clear();
  EXPECT_THAT([&] { heap().close(); }, ThrowsMessage<Error>(HasSubstr(kReport)));
  EXPECT_EQ(Heap::collect("test", roomy_options(), kNoPointersElsewhere), 2U);
}

TEST_F(FailedFreeTest, ADestructorPrintsIt) {
  ::testing::internal::CaptureStderr();
  open_small_heap().root<Entries>("entries").clear();
  EXPECT_THAT(::testing::internal::GetCapturedStderr(), HasSubstr(kReport));
}

}  // namespace
}  // namespace farheap::testing::failed_free
