// A reader writes nothing, whatever state its version is in, and disturbs no other opening.
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>
#include <thread>

#include "base/pause_point.hpp"
#include "cli/shell.hpp"
#include "farheap/farheap.hpp"
#include "runtime/catalog/catalog.hpp"
#include "support/victim.hpp"

namespace farheap::testing::readers {

struct Page {
  std::array<char, 65'536> bytes;
  unsigned level : 12;
};

namespace {

using ::testing::ElementsAre;
using Numbers = List<int>;
using Squares = HashMap<int, int>;

class Readers : public ShellTest {};

std::vector<int> sound_elements(const Numbers& list) {
  std::vector<int> elements;
  list.for_each_sound([&](int element) { elements.push_back(element); });
  return elements;
}

void expect_one_to_three(const Numbers& list) {
  EXPECT_EQ(list.size(), 3U);
  EXPECT_THAT(std::vector<int>(list.begin(), list.end()), ElementsAre(1, 2, 3));
  EXPECT_THAT(sound_elements(list), ElementsAre(1, 2, 3));
  std::vector<int> backwards;
  for (auto at = list.end(); at != list.begin() && backwards.size() < 4;)
    backwards.push_back(*--at);
  EXPECT_THAT(backwards, ElementsAre(3, 2, 1));
  EXPECT_EQ(list.front(), 1);
  EXPECT_EQ(list.back(), 3);
}

TEST_F(Readers, ReadAListWhoseClearHasLeftNodes) {
  Heap built = Heap::open("draft");
  auto list = built.root<Numbers>("list");
  list.push_back(0);
  built.flush();
  const ObjectSpace nodes = built.root_space("list", Numbers::type_tag());
  std::vector<std::pair<std::string, std::string>> cleared;
  for (ObjectScan scan = nodes.scan(); scan.next();) cleared.emplace_back(scan.key(), scan.value());
  list.clear();
  for (const int element : {1, 2, 3}) list.push_back(element);
  built.flush();
  for (const auto& [key, node] : cleared) {
    if (!nodes.read(key)) nodes.put(key, node);
  }
  ASSERT_EQ(nodes.count(), 6U);  // With the end and the summary.
  built.publish("lists");

  Heap heap = Heap::open_published("lists");
  expect_one_to_three(heap.root<Numbers>("list"));
}

// An owner blanks the summary if the mark's shard is lost. A reader that lacks either does alike.
TEST_F(Readers, RebuildAListWithNoSummaryInTheirOwnMemory) {
  Heap built = Heap::open("draft");
  for (const int element : {1, 2, 3}) built.root<Numbers>("list").push_back(element);
  built.close();
  built = Heap::open("draft");
  const ObjectSpace nodes = built.root_space("list", Numbers::type_tag());
  std::vector<std::pair<std::string, std::string>> stored;
  for (ObjectScan scan = nodes.scan(); scan.next();) stored.emplace_back(scan.key(), scan.value());
  for (auto& [key, bytes] : stored) {
    constexpr std::size_t kLinkBytes = sizeof(std::uint64_t);
    if (key == "s") bytes.assign(bytes.size(), '\0');
    bytes.replace(kLinkBytes, kLinkBytes, bytes.substr(0, kLinkBytes));  // A wrong back link.
    nodes.put(key, bytes);
  }
  built.publish("lists");

  Heap heap = Heap::open_published("lists");
  expect_one_to_three(heap.root<Numbers>("list"));
}

TEST_F(Readers, FindEveryKindOfRootEmptyThatNoOwnerHasOpened) {
  using Tree = OrderedMap<int, int>;
  using Lists = ListMap<int, int>;
  using Recent = Cache<int, int>;
  Heap built = Heap::open("draft");
  built.root_space("list", Numbers::type_tag());
  built.root_space("map", Squares::type_tag());
  built.root_space("tree", Tree::type_tag());
  built.root_space("lists", Lists::type_tag());
  built.root_space("cache", Recent::type_tag());
  built.root_space("vector", Vector<int>::type_tag());
  built.root_space("queue", Queue<int>::type_tag());
  built.root_space("frame", DataFrame::type_tag());
  built.publish("all");

  Heap heap = Heap::open_published("all");
  auto list = heap.root<Numbers>("list");
  EXPECT_EQ(list.size(), 0U);
  EXPECT_TRUE(list.begin() == list.end());
  EXPECT_THAT(sound_elements(list), ElementsAre());
  for (const int element : list.scan()) ADD_FAILURE() << element;
  EXPECT_THROW(static_cast<void>(list.front()), std::out_of_range);
  EXPECT_THROW(list.push_back(1), UsageError);
  EXPECT_EQ(heap.root<Squares>("map").size(), 0U);
  EXPECT_EQ(heap.root<Tree>("tree").size(), 0U);
  EXPECT_EQ(heap.root<Lists>("lists").size(), 0U);
  EXPECT_EQ(heap.root<Recent>("cache", 16U << 20).size(), 0U);
  EXPECT_EQ(heap.root<Vector<int>>("vector").size(), 0U);
  EXPECT_EQ(heap.root<Queue<int>>("queue").size(), 0U);
  EXPECT_EQ(heap.root<DataFrame>("frame").size(), 0U);
}

TEST_F(Readers, ConfirmATypeForThemselves) {
  using Pages = HashMap<int, Page>;
  Heap built = Heap::open("draft");
  const std::string released = absl::StrReplaceAll(Pages::type_tag(), {{":12-bit:524288", ""}});
  Pages(built.root_space("pages", released)).put(1, {{}, 1000});
  built.publish("pages");

  Heap heap = Heap::open_published("pages");
  EXPECT_THROW(heap.root<Pages>("pages"), TypeMismatch);
  confirm_root_type<Pages>(heap, "pages");
  EXPECT_EQ(heap.root<Pages>("pages").get(1).value().level, 1000);
}

Ptr<int> publish_seven() {
  Heap built = Heap::open("draft");
  built.root<Squares>("map").put(1, 1);
  const Ptr<int> seven = built.make<int>(7);
  built.publish("seven");
  return seven;
}

TEST_F(Readers, FreeNothingThroughAnOwningPointer) {
  const Ptr<int> seven = publish_seven();
  Heap heap = Heap::open_published("seven");
  {
    const UniquePtr<int> owner(seven);
  }
  unwrap(heap.objects()).heap().catalog().finish();  // It waits for the background.
  EXPECT_EQ(seven.load(), 7);
  EXPECT_THAT([&] { heap.flush(); }, ::testing::ThrowsMessage<Error>(HasSubstr("is published")));
}

TEST_F(Readers, OfOneVersionCloseInAnyOrderWhileAPointerIsRead) {
  const Ptr<int> seven = publish_seven();
  for (const bool closes_first : {false, true}) {
    std::array heaps{Heap::open_published("seven"), Heap::open_published("seven")};
    Heap& closing = heaps.at(closes_first ? 0 : 1);
    Heap& staying = heaps.at(closes_first ? 1 : 0);
    const auto closed_map = closing.root<Squares>("map");
    EXPECT_EQ(closed_map.get(1), 1);
    const ObjectSpace found = detail::objects_of(seven.id());  // As a read that is under way.
    const auto serving = unwrap(found).heap().shared_from_this();
    closing.close();
    EXPECT_TRUE(found.read(seven.id().key()));
    EXPECT_EQ(seven.load(), 7);
    EXPECT_THROW(closed_map.get(1), UsageError);
    EXPECT_EQ(staying.root<Squares>("map").get(1), 1);
    staying.close();
    EXPECT_THROW(seven.load(), UsageError);
    EXPECT_TRUE(serving->is_closed());
  }
}

TEST_F(Readers, PassTheirPointersToAnOpeningWithOtherOptions) {
  const Ptr<int> seven = publish_seven();
  Heap first = Heap::open_published("seven");
  const Heap second = Heap::open_published("seven", {.runtime = Runtime({16U << 20})});
  first.close();
  EXPECT_EQ(seven.load(), 7);
  EXPECT_TRUE(second.objects().is_local(seven.id().key()));
}

TEST_F(Readers, ThatReloadWithOtherOptionsKeepOneClosedOpening) {
  const Ptr<int> seven = publish_seven();
  Heap heap = Heap::open_published("seven");
  const auto first = unwrap(heap.objects()).heap().shared_from_this();
  for (int reload = 1; reload <= 2; ++reload) {
    EXPECT_FALSE(first->is_closed());
    heap = Heap::open_published("seven", {.timeout = Milliseconds(40'000 + reload)});
    EXPECT_EQ(seven.load(), 7);
  }
  EXPECT_TRUE(first->is_closed());
}

TEST_F(Readers, KeepTheirKeyFileWhenTheFolderChanges) {
  publish_seven();
  const std::filesystem::path folder = std::filesystem::current_path();
  const std::filesystem::path key = pool().key_file();
  std::filesystem::current_path(key.parent_path());
  Heap heap = Heap::open_published("seven", {.key_file = key.filename()});
  std::filesystem::current_path(folder);
  publish_seven();
  EXPECT_EQ(heap.open_newer().value().version(), 2U);
  EXPECT_NO_THROW(heap.temporary<Squares>());
}

// The library's thread cannot hear of the removal before the temporary is asked for.
const VictimRole kSleeper("sleeping-reader", [](Progress& progress, std::uint64_t /*unused*/) {
  Heap heap = Heap::open_published("seven");
  heap.temporary<Squares>();
  {
    PauseGate hearing("heap.fenced");
    progress.started = static_cast<std::uint64_t>(getpid());
    hearing.wait_until_reached();
    std::optional<Squares> notes;
    {
      const std::jthread asker([&] { notes = heap.temporary<Squares>(); });
      std::this_thread::sleep_for(100ms);
      hearing.release();
    }
    heap.temporary<Squares>();
    notes.value().put(1, 2);
    progress.flushed = notes.value().get(1).value();
  }
  std::_Exit(0);
});

TEST_F(Readers, GetANewScratchHeapAfterAPause) {
  publish_seven();
  Victim reader(kSleeper, 0);
  ASSERT_TRUE(eventually([&] { return reader.progress().started != 0; }));
  const auto process = static_cast<pid_t>(reader.progress().started);
  ASSERT_EQ(kill(process, SIGSTOP), 0);
  pool().wait_until([](const cluster::ClusterStatus& status) { return status.heaps == 1; });
  ASSERT_EQ(kill(process, SIGCONT), 0);
  EXPECT_EQ(reader.wait(), 0);
  EXPECT_EQ(reader.progress().flushed, 2U);
}

}  // namespace
}  // namespace farheap::testing::readers
