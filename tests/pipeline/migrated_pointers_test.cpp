// A migration that throws leaves whole the objects behind the old root's pointers.
#include <gtest/gtest.h>

#include <stdexcept>
#include <utility>

#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::migrated_pointers {
namespace {

struct OldDocument {
  UniqueField<int> text;
  int reads = 0;
};
struct Document {
  UniqueField<int> text;
  int flags = 0;
};
using Old = HashMap<int, Ptr<OldDocument>>;
using New = HashMap<int, Ptr<Document>>;

class MigratedPointersTest : public SmallHeapTest {
 protected:
  void SetUp() override {
    SmallHeapTest::SetUp();
    const auto document = heap().make<OldDocument>(make_unique<int>(heap(), 7), 0);
    heap().root<Old>("root").put(1, document);
  }
  Ptr<OldDocument> old_document() { return *heap().root<Old>("root").get(1); }
  Ptr<Document> copy(Ptr<OldDocument> old) { return heap().make<Document>(old.load().text, 0); }
};

TEST_F(MigratedPointersTest, TheirFieldsAreCopiedAndCannotBeTaken) {
  const auto fail = [&](Old& old, New& fresh) {
    const Ptr<OldDocument> document = *old.get(1);
    const auto take = [](OldDocument& value) { return value.text.exchange(nullptr); };
    EXPECT_THROW(document.update(take), UsageError);
    EXPECT_THROW(document.update([](OldDocument& value) { value.text = {}; }), UsageError);
    EXPECT_THROW(document.store({}), UsageError);
    EXPECT_THROW((void)document.write(), UsageError);
    document.update([](OldDocument& value) { ++value.reads; });
    fresh.put(1, copy(document));
    throw std::range_error("the conversion failed");
  };
  EXPECT_THROW((migrate_root<Old, New>(heap(), "root", 1, fail)), std::range_error);
  close_heap();
  EXPECT_EQ(old_document().load().text.load(), 7);
}

TEST_F(MigratedPointersTest, ACopiedFieldOutlastsTheOldObject) {
  Ptr<OldDocument> old = old_document();
  migrate_root<Old, New>(heap(), "root", 1, [&](Old&, New& fresh) { fresh.put(1, copy(old)); });
  old.free();
  close_heap();
  EXPECT_EQ(heap().root<New>("root").get(1)->load().text.load(), 7);
}

TEST_F(MigratedPointersTest, SoForARootThatIsOnePointer) {
  heap().root<Ptr<OldDocument>>("one").store(old_document());
  migrate_root<Ptr<OldDocument>, Ptr<Document>>(heap(), "one", 1,
                                                [&](Ptr<OldDocument> old) { return copy(old); });
  EXPECT_EQ(heap().root<Ptr<Document>>("one").load().load().text.load(), 7);
}

}  // namespace
}  // namespace farheap::testing::migrated_pointers
