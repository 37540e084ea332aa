// A migration that throws leaves whole the objects behind the old root's pointers.
#include <gtest/gtest.h>

#include <stdexcept>
#include <string>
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

template <class Field>
struct Entry {
  Field document;
};

template <class Field>
void expect_owned_documents_to_stay_whole(Heap& heap, const std::string& name, auto document) {
  using Before = HashMap<int, Entry<Field>>;
  using After = HashMap<int, Entry<UniqueField<Document>>>;
  heap.root<Before>(name).put(1, {std::move(document)});
  const auto convert = [&](Before& old, After& fresh) {
    const Field field = old.get(1)->document;
    const auto take = [](OldDocument& value) { return value.text.exchange(nullptr); };
    EXPECT_THROW(field.update(take), UsageError);
    fresh.put(1, {make_unique<Document>(heap, field.load().text, 0)});
  };
  const auto fail = [&](Before& old, After& fresh) {
    convert(old, fresh);
    throw std::range_error("the conversion failed");
  };
  EXPECT_THROW((migrate_root<Before, After>(heap, name, 1, fail)), std::range_error);
  heap.flush();
  ASSERT_TRUE(heap.root<Before>(name).get(1)->document.load().text);
  migrate_root<Before, After>(heap, name, 1, convert);
  heap.flush();
  const Ptr<int> text = heap.root<After>(name).get(1)->document.load().text.get();
  EXPECT_EQ(text.load(), 7);
  heap.root<After>(name).erase(1);
  EXPECT_FALSE(text.exists());
}

TEST_F(MigratedPointersTest, SoForTheObjectsThatARootOwns) {
  const auto text = [&] { return make_unique<int>(heap(), 7); };
  expect_owned_documents_to_stay_whole<UniqueField<OldDocument>>(
      heap(), "unique", make_unique<OldDocument>(heap(), text(), 0));
  expect_owned_documents_to_stay_whole<SharedField<OldDocument>>(
      heap(), "shared", make_shared<OldDocument>(heap(), text(), 0));
}

}  // namespace
}  // namespace farheap::testing::migrated_pointers
