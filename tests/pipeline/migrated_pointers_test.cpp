// A migration that throws leaves whole the objects behind the old root's pointers.
#include <gtest/gtest.h>

#include <stdexcept>
#include <string>
#include <utility>

#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::migrated_pointers {

/// The stored layout does not show its field.
template <class Field>
class Private {
 public:
  Private() = default;
  explicit Private(Field field) : field_(std::move(field)) {}
  Field& field() { return field_; }
  void for_each_owned(auto visit) const { visit(field_); }

 private:
  Field field_;
};

}  // namespace farheap::testing::migrated_pointers

template <class Field>
struct farheap::Codec<farheap::testing::migrated_pointers::Private<Field>> : AsBytes {};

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

/// `text_of` gives the text's field in the object that `document_of` finds in the root's value.
template <class Value>
void expect_text_to_be_copied_and_not_taken(Heap& heap, Value value, auto document_of,
                                            auto text_of) {
  using Before = HashMap<int, Value>;
  using After = HashMap<int, Entry<UniqueField<int>>>;
  heap.root<Before>("private").put(1, std::move(value));
  const auto convert = [&](Before& old, After& fresh) {
    Value entry = *old.get(1);
    const auto document = document_of(entry);
    const auto take = [&](auto& stored) { return text_of(stored).exchange(nullptr); };
    EXPECT_THROW(document.update(take), UsageError);
    auto copy = document.load();
    fresh.put(1, {text_of(copy)});
  };
  migrate_root<Before, After>(heap, "private", 1, convert);
  heap.flush();
  EXPECT_EQ(heap.root<After>("private").get(1)->document.load(), 7);
}

using PrivateText = Private<UniqueField<int>>;

TEST_F(MigratedPointersTest, SoForAnOwnedClassWithPrivateFields) {
  expect_text_to_be_copied_and_not_taken(
      heap(),
      Entry<UniqueField<PrivateText>>{
          make_unique<PrivateText>(heap(), make_unique<int>(heap(), 7))},
      [](auto& entry) { return entry.document.get(); },
      [](PrivateText& document) -> auto& { return document.field(); });
}

TEST_F(MigratedPointersTest, SoForSuchAClassBehindAPointer) {
  expect_text_to_be_copied_and_not_taken(
      heap(), heap().make<PrivateText>(make_unique<int>(heap(), 7)),
      [](auto& pointer) { return pointer; },
      [](PrivateText& document) -> auto& { return document.field(); });
}

TEST_F(MigratedPointersTest, SoForARootOfSuchAClass) {
  expect_text_to_be_copied_and_not_taken(
      heap(),
      Private<UniqueField<OldDocument>>(
          make_unique<OldDocument>(heap(), make_unique<int>(heap(), 7), 0)),
      [](auto& entry) { return entry.field().get(); },
      [](OldDocument& document) -> auto& { return document.text; });
}

}  // namespace
}  // namespace farheap::testing::migrated_pointers
