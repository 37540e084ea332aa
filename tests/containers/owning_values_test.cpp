// A copy of a stored value frees nothing that is stored, and a container frees what the values that
// it drops own.
#include <algorithm>
#include <array>
#include <chrono>
#include <map>
#include <optional>
#include <variant>

#include "farheap/cache.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/list.hpp"
#include "farheap/migrate.hpp"
#include "farheap/queue.hpp"
#include "farheap/shared_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/as_named.hpp"
#include "support/copy_in_place.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::owning_values {

struct Note {
  int number = 0;
  UniqueField<std::string> text;
  SharedField<std::string> style;
};
struct Folder {
  std::array<Note, 2> notes;
  std::optional<UniqueField<Folder>> next;
};
class Sealed {
 public:
  explicit Sealed(const Note& note) : note_(note) {}
  void for_each_owned(auto visit) const { visit(note_); }

 private:
  Note note_;
};
struct Titled {
  std::string title;
  UniqueField<std::string> text;
};
struct Outline {
  std::vector<Outline> parts;
};

}  // namespace farheap::testing::owning_values

template <>
struct farheap::Codec<farheap::testing::owning_values::Sealed> : farheap::AsBytes {};

template <>
struct farheap::Codec<farheap::testing::owning_values::Titled> {
  using Titled = testing::owning_values::Titled;
  using Field = UniqueField<std::string>;
  static constexpr bool kShowsPointers = true;

  static void encode(const Titled& value, std::string& out) {
    std::string scratch;
    out.append(Stored<Field>::bytes(value.text, scratch)).append(value.title);
  }
  static Titled decode(std::string_view bytes) {
    return {std::string(bytes.substr(sizeof(Field))),
            Stored<Field>::load(bytes.substr(0, sizeof(Field)))};
  }
};

namespace farheap::testing::owning_values {
namespace {

using namespace std::chrono_literals;
using detail::HoldsClaims;
using Notes = HashMap<int, Note>;

static_assert(Flat<Note> && Flat<Folder> && HoldsClaims<Folder> && HoldsClaims<Sealed>);
static_assert(HoldsClaims<std::map<int, std::variant<int, std::tuple<Note>>>>);
static_assert(!HoldsClaims<Ptr<Note>> && !HoldsClaims<std::string> && !HoldsClaims<Outline>);
static_assert(sizeof(WriteGuard<int>) == sizeof(WritePin));

class OwningValuesTest : public SmallHeapTest {
 protected:
  UniquePtr<std::string> text(int number) {
    return make_unique<std::string>(heap(), std::to_string(number));
  }
  /// It owns two objects.
  Note note(int number) {
    return {number, text(number), make_shared<std::string>(heap(), "style")};
  }
  static bool is_whole(const Note& note) {
    return note.text.load() == std::to_string(note.number) && note.style.load() == "style";
  }
  std::uint64_t objects() {
    std::uint64_t count = 0;
    heap().for_each_object([&](ObjectId, std::string_view) { ++count; });
    return count;
  }
  void free_what_copies_keep() {
    EXPECT_THROW(heap().close(), Error);
    close_heap();
    Heap::collect("test", {}, kNoPointersElsewhere);
  }
  /// Fills a new container of each kind with notes.
  template <class Open>
  auto fill_all(Open open) {
    auto all = std::tuple(open.template operator()<Notes>("map"),
                          open.template operator()<Vector<Note>>("vector"),
                          open.template operator()<Queue<Note>>("queue"),
                          open.template operator()<List<Note>>("list"),
                          open.template operator()<Cache<int, Note>>("cache", 1 << 20));
    auto& [map, vector, queue, list, cache] = all;
    for (int i = 0; i < kNotes; ++i) {
      map.put(i, note(i));
      vector.push_back(note(i));
      queue.push_front(note(i));
      list.push_back(note(i));
      cache.put(i, note(i));
    }
    EXPECT_EQ(objects(), 10U * kNotes);
    return all;
  }
  auto fill_roots() {
    return fill_all([&]<class C>(const char* name, auto... arguments) {
      return heap().root<C>(name, arguments...);
    });
  }
  auto fill_temporaries() {
    return fill_all([&]<class C>(const char* /*name*/, auto... arguments) {
      return heap().temporary<C>(arguments...);
    });
  }

  static constexpr int kNotes = 700;
};

TEST_F(OwningValuesTest, ACopyOwnsNothing) {
  auto map = heap().root<Notes>("map");
  Note stored = note(1);
  map.put(1, stored);
  for (Note copy : {*map.get(1), *map.find(1), as_named(map.begin())->second, stored}) {
    EXPECT_THROW((void)copy.text.exchange(nullptr), UsageError);
    Note fresh = note(2);
    EXPECT_THROW(swap(fresh.text, copy.text), UsageError);
    EXPECT_TRUE(is_whole(fresh));
    EXPECT_THROW(map.put(2, copy), UsageError);
    EXPECT_THROW(heap().make<Note>(copy), UsageError);
    copy.text.reset(), copy.style.reset();
    EXPECT_TRUE(is_whole(*map.get(1)));
  }
  EXPECT_FALSE(map.contains(2));
  EXPECT_EQ(objects(), 2U);

  const Note stale = std::exchange(stored, {});
  map.erase(1);
  free_what_copies_keep();
  map = heap().root<Notes>("map");
  EXPECT_THROW(stale.style.share(), NotFound);
  EXPECT_THROW(map.put(1, stale), UsageError);
  EXPECT_EQ(heap().objects().count(), 0U);
}

TEST_F(OwningValuesTest, ACopyThatIsChangedAndPutBackKeepsWhatItStillNames) {
  auto [map, vector, queue, list, cache] = fill_roots();
  const auto changed = [&](Note copy) {
    copy.number = -1;
    copy.text.reset(text(-1));
    return copy;
  };
  map.put(0, changed(*map.get(0)));
  map.ref(1).store(changed(*map.get(1)));
  map.find_for_write(2).assign(changed(*map.get(2)));
  cache.put(0, changed(*cache.get(0)));
  vector[0].store(changed(vector[0].load()));
  list.front().store(changed(list.front().load()));
  vector.write(1, std::array{changed(vector[1].load()), vector.at(2)});
  vector.update_chunks({3, 5}, [&](std::span<Note> run) { run[1] = changed(run[1]); });
  for (const Note& each : {*map.get(0), *map.get(1), *map.get(2), *cache.get(0), vector.at(0),
                           vector.at(1), vector.at(4), list.front().load()}) {
    EXPECT_TRUE(each.number == -1 && is_whole(each));
  }
  EXPECT_EQ(objects(), 10U * kNotes);
}

TEST_F(OwningValuesTest, ACopyThatAGuardStoresNeverDangles) {
  auto map = heap().root<Notes>("map");
  map.put(1, note(1));
  const Note copy = *map.get(1);
  copy_in_place(map.find_for_write(2), copy);
  close_heap();
  map = heap().root<Notes>("map");
  map.erase(1);
  EXPECT_TRUE(is_whole(*map.get(2)));

  map.put(3, note(3));
  const Note stale = *map.get(3);
  map.erase(3);
  free_what_copies_keep();
  map = heap().root<Notes>("map");
  copy_in_place(map.find_for_write(3), stale);
  EXPECT_FALSE(map.get(3)->text || map.get(3)->style);
}

TEST_F(OwningValuesTest, AMapFreesWhatItDrops) {
  auto map = heap().root<Notes>("map");
  for (int i = 0; i < 9; ++i) map.put(i, note(i));
  close_heap();
  map = heap().root<Notes>("map");
  EXPECT_FALSE(map.insert(0, note(0)));
  map.put(0, note(0));
  map.erase(1);
  map.discard(2);
  map.erase_many(std::array{3, 4});
  map.update(5, [](Note& value) { value = {}; });
  *map.find_for_write(6) = {};
  (void)map.take(7);
  map.put(9, *map.take(8));
  EXPECT_TRUE(is_whole(*map.get(0)) && is_whole(*map.get(9)));
  EXPECT_EQ(objects(), 4U);
}

TEST_F(OwningValuesTest, SequencesFreeWhatTheyDrop) {
  auto [map, vector, queue, list, cache] = fill_roots();
  map.clear(), cache.clear();
  (void)vector.pop_back();
  vector.resize(10);
  vector[0].store(Note{});
  vector.append(std::array{note(1), note(2)});
  while (queue.size() > 2) (void)queue.pop_front();
  EXPECT_EQ(list.remove_if([](const Note& each) { return each.number > 2; }), kNotes - 3U);
  list.erase(list.begin());
  (void)list.pop_back();
  EXPECT_EQ(objects(), 2U * (11 + 2 + 1));
}

TEST_F(OwningValuesTest, APoppedValueOwnsUntilItIsStored) {
  auto [map, vector, queue, list, cache] = fill_roots();
  const std::optional<Note> kept = queue.pop_front().value();
  const Note plain = *vector.pop_back();
  {
    const auto popped = list.pop_back();
    map.put(-1, *popped.get());
  }
  map.put(-2, *kept);
  map.put(-3, plain);
  for (const int key : {-1, -2, -3}) EXPECT_TRUE(is_whole(*map.get(key)));
  EXPECT_EQ(objects(), 10U * kNotes);
}

TEST_F(OwningValuesTest, ACacheFreesWhatItEvictsAndWhatExpires) {
  auto cache = heap().root<Cache<int, Note>>("cache", 2500);
  for (int i = 0; i < 1000; ++i) {
    i % 3 == 0 ? (void)cache.get_or_compute(i, [&] { return note(i); })
               : cache.put(i - i % 2, note(i - i % 2));
  }
  EXPECT_LT(cache.size(), 30U);
  EXPECT_EQ(objects(), 2 * cache.size());
  EXPECT_TRUE(is_whole(*cache.get(999)) && is_whole(*cache.get(998)));
  cache.erase(999);
  cache.put(998, note(1), 0ms);
  cache.get_or_compute(998, [&] { return note(2); }, 0ms);
  cache.erase_expired();
  cache.get_or_compute(-1, [&] { return cache.put(-1, note(3)), note(4); });
  EXPECT_EQ(objects(), 2 * cache.size());
}

TEST_F(OwningValuesTest, APutThatDropsItsOwnEntryKeepsWhatItStoresAgain) {
  auto cache = heap().root<Cache<int, Titled>>("cache", 1000);
  for (int key = 0; key < 3; ++key) cache.put(key, Titled{std::string(200, 'x'), text(key)});
  ASSERT_TRUE(cache.get(1) && cache.get(2));
  Titled longer = *cache.get(0);
  longer.title.append(200, 'y');
  cache.put(0, std::move(longer));
  heap().flush();
  EXPECT_EQ(cache.get(0)->text.load(), "0");
  EXPECT_LT(cache.size(), 3U);
  EXPECT_EQ(objects(), cache.size());
  cache.clear();
  EXPECT_EQ(objects(), 0U);
}

TEST_F(OwningValuesTest, ClearFreesWhatValuesOwn) {
  std::apply([](auto... containers) { (containers.clear(), ...); }, fill_roots());
  EXPECT_EQ(heap().objects().count(), 0U);
}

TEST_F(OwningValuesTest, RemovingARootFreesWhatItOwnsThoughItWasNeverOpened) {
  fill_roots();
  heap().root<Note>("object").store(note(1));
  close_heap();
  for (const std::string& name : heap().root_names()) heap().remove_root(name);
  EXPECT_EQ(heap().objects().count(), 0U);
}

TEST_F(OwningValuesTest, TemporariesFreeWhatTheyOwn) {
  fill_temporaries();
  close_heap();
  EXPECT_EQ(objects(), 0U);
  const auto outlive_the_heap = fill_temporaries();
  close_heap();
  EXPECT_EQ(objects(), 0U);
}

TEST_F(OwningValuesTest, ARootThatOwnsIsNotRemovedWithoutItsType) {
  using Unlisted = HashMap<char, Note>;
  Unlisted(heap().root_space("owners", Unlisted::type_tag())).put('a', note(1));
  heap().root<HashMap<char, Ptr<Note>>>("pointers");
  heap().remove_root("pointers");
  EXPECT_THROW(heap().remove_root("owners"), TypeMismatch);
  heap().abandon_root("owners");
  EXPECT_TRUE(heap().root_names().empty());
  EXPECT_EQ(objects(), 2U);
}

TEST_F(OwningValuesTest, AMigrationKeepsWhatItCarriesOverAndFreesTheRest) {
  using Titles = HashMap<int, Titled>;
  for (int i = 0; i < 100; ++i) heap().root<Notes>("map").put(i, note(i));
  heap().root<Note>("object").store(note(1));
  bool fails = true;
  const auto convert = [&](Notes& old, Titles& fresh) {
    for (const auto& [key, value] : old) fresh.put(key, {"", key < 50 ? value.text : text(key)});
    if (fails) throw std::runtime_error("undone");
  };
  EXPECT_THROW((migrate_root<Notes, Titles>(heap(), "map", 1, convert)), std::runtime_error);
  for (const auto& [key, value] : heap().root<Notes>("map")) EXPECT_TRUE(is_whole(value));
  EXPECT_EQ(objects(), 203U);

  fails = false;
  migrate_root<Notes, Titles>(heap(), "map", 1, convert);
  migrate_root<Note, Folder>(heap(), "object", 1,
                             [](const Note& old) { return Folder{{old}, {}}; });
  for (const auto& [key, value] : heap().root<Titles>("map")) {
    EXPECT_EQ(value.text.load(), std::to_string(key));
  }
  EXPECT_TRUE(is_whole(heap().root<Folder>("object").load(&Folder::notes)[0]));
  EXPECT_EQ(objects(), 103U);
  heap().remove_root("map");
  heap().remove_root("object");
  EXPECT_EQ(heap().objects().count(), 0U);
}

TEST_F(OwningValuesTest, AFreeThatCannotBeMadeAtOnceIsMadeLater) {
  auto map = heap().root<Notes>("map");
  map.put(1, note(1));
  {
    const auto reading = map.get(1)->text.read();
    map.erase(1);
    EXPECT_EQ(*reading, "1");
  }
  close_heap();
  EXPECT_EQ(heap().objects().count(), 0U);
}

TEST_F(OwningValuesTest, SharingForAMomentWritesNothing) {
  auto map = heap().root<Notes>("map");
  map.put(1, note(1));
  heap().flush();
  const std::uint64_t written = heap().stats().total.write_backs;
  SharedPtr<std::string> style = as_named(map.find(1))->style.share();
  EXPECT_EQ(as_named(map.find(1))->style.share().owners(), 3U);
  heap().flush();
  EXPECT_EQ(heap().stats().total.write_backs, written);
  map.put(2, {2, text(2), std::move(style)});
  style = as_named(map.find(1))->style.share();
  close_heap();
  heap();
  style.reset();
  heap().root<Notes>("map").erase(1);
  EXPECT_TRUE(is_whole(*heap().root<Notes>("map").get(2)));
}

TEST_F(OwningValuesTest, FreeingAPtrFreesNestedOwners) {
  UniquePtr<Folder> rest = make_unique<Folder>(heap(), Folder{{note(1), note(2)}, std::nullopt});
  const Ptr<Folder> top = heap().make<Folder>(Folder{{note(3), note(4)}, std::move(rest)});
  const Ptr<Sealed> sealed = heap().make<Sealed>(note(5));
  const auto many = heap().make<std::vector<Note>>(std::vector{note(6), note(7), note(8)});
  const Ptr<Titled> titled = heap().make<Titled>("title", text(9));
  many.update([](std::vector<Note>& notes) { notes.erase(notes.begin()); });
  many.write().resize(1);
  titled.update([&](Titled& value) { value.text.reset(text(10)); });
  EXPECT_TRUE(is_whole(many.load().front()));
  EXPECT_EQ(objects(), 10U + 3 + 3 + 2);
  for (int i = 0; i < 2; ++i) top.free(), sealed.free(), many.free(), titled.free();
  EXPECT_EQ(heap().objects().count(), 0U);
}

TEST_F(OwningValuesTest, AnUpdateThatThrowsFreesWhatItMade) {
  auto map = heap().root<Notes>("map");
  map.put(1, note(1));
  Note waiting = note(2);
  const auto abandon = [&](Note& value) {
    (void)value.text.exchange(text(7));
    value.style = waiting.style;
    throw std::runtime_error("undone");
  };
  EXPECT_THROW(map.update(1, abandon), std::runtime_error);
  map.put(2, std::move(waiting));
  EXPECT_TRUE(is_whole(*map.get(1)) && is_whole(*map.get(2)));
  EXPECT_EQ(objects(), 4U);
  map.clear();
  EXPECT_EQ(objects(), 0U);
}

TEST_F(OwningValuesTest, ValuesChangePlacesWithNothingFreed) {
  auto [map, vector, queue, list, cache] = fill_roots();
  const auto ascending = [](const Note& a, const Note& b) { return a.number < b.number; };
  swap(*map.find_for_write(1), *map.find_for_write(2));
  auto low = list.begin();
  auto high = list.end();
  for (int i = 0; i < kNotes / 2; ++i) {
    swap(vector[i], vector[kNotes - 1 - i]);
    swap(list[low++], list[--high]);
  }
  swap(vector[0], vector[0]);
  EXPECT_THROW(vector[0] = vector[1], UsageError);
  EXPECT_THROW(vector.rearrange([&v = vector] { v[0] = v[1]; }), UsageError);
  vector.rearrange([&](auto all) { std::sort(all.begin(), all.end(), ascending); });
  queue.sort(ascending);
  EXPECT_EQ(map.get(1)->number, 2);
  EXPECT_EQ(list.front().load().number, kNotes - 1);
  for (int i = 0; i < kNotes; ++i) ASSERT_TRUE(vector.at(i).number == i && is_whole(vector.at(i)));
  EXPECT_EQ(objects(), 10U * kNotes);
  map.clear(), vector.clear(), queue.clear(), list.clear(), cache.clear();
  EXPECT_EQ(objects(), 0U);
}

TEST_F(OwningValuesTest, ThreadsPassValuesThatShareOneObject) {
  auto map = heap().root<Notes>("map");
  auto queue = heap().root<Queue<Note>>("queue");
  {
    const SharedPtr<std::string> style = make_shared<std::string>(heap(), "style");
    on_threads(4, [&](unsigned thread) {
      Dice dice(thread);
      for (int i = 0; i < 2000; ++i) {
        const int key = static_cast<int>(dice.below(8));
        if (dice.one_in(3)) queue.push_back({i, text(i), style});
        if (auto copy = map.get(key)) copy->style.reset();
        if (const auto popped = queue.pop_front()) map.put(key, *popped.get());
        if (const auto taken = map.take(key / 2); taken && dice.one_in(2))
          queue.push_back(*taken.get());
      }
    });
    EXPECT_EQ(style.owners(), 1 + map.size() + queue.size());
  }
  for (const auto& [key, value] : map) EXPECT_TRUE(is_whole(value));
  map.clear(), queue.clear();
  EXPECT_EQ(heap().objects().count(), 0U);
}

}  // namespace
}  // namespace farheap::testing::owning_values
