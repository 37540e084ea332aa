// `farheap heap upgrade`.
#include "cli/shell.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/interface/pending.hpp"

namespace farheap::testing {
namespace {

class HeapUpgrade : public ShellTest {
 protected:
  static runtime::CoreHeap& inside(const Heap& heap) {
    return runtime::core_of(heap.objects()).heap();
  }

  /// An owner that keeps no mirrors voids them, as a program of 0.3 did.
  void leave_as_old_release(const std::string& name) {
    open_small_heap(name).root<Map>("map").put(1, "one");
    const runtime::Pending<std::shared_ptr<client::HeapSession>> opened;
    client::HeapSession::open(runtime::core_of(inside(heap())).engine().background().loop(),
                              {.pool = pool().pool(), .heap_name = name}, opened.callback());
    const std::shared_ptr<client::HeapSession> session = opened.take();
    const runtime::Pending<> closed;
    session->close(closed.callback());
    closed.take();
  }

  /// Whether the heap had them before this opening.
  bool has_mirrors(const std::string& name) {
    const Heap opened = open_small_heap(name);
    const client::Succession owners = inside(opened).session().succession();
    return owners.kept_since < owners.own_epoch &&
           inside(opened).catalog().mirrors().are_complete();
  }
};

TEST_F(HeapUpgrade, GivesEachClosedHeapItsMirrorsAndLeavesThoseInUseAlone) {
  fill(1);
  leave_as_old_release("old");
  open_small_heap("empty");

  const Outcome all = farheap({"heap", "upgrade", "--all", "--json"});
  EXPECT_EQ(all.status, 1) << all.output;
  std::map<std::string, bool> upgraded;
  for (const auto& result : all.json()) upgraded[result["name"]] = result["error"].is_null();
  EXPECT_EQ(upgraded, (decltype(upgraded){{heap().name(), false}, {"old", true}, {"empty", true}}));
  EXPECT_TRUE(has_mirrors("old"));
  fill(2);

  close_heap();
  EXPECT_EQ(farheap({"heap", "upgrade", "--all"}).status, 0);
  EXPECT_EQ(open_small_heap("old").root<Map>("map").get(1), "one");
}

TEST_F(HeapUpgrade, WaitsForAServerThatIsSlowToGreet) {
  open_small_heap("one").root<Map>("map").put(1, "one");
  pool().pause(NodeKind::kServer, 0);
  const Outcome upgrade = farheap({"heap", "upgrade", "one"});
  pool().resume(NodeKind::kServer, 0);
  EXPECT_EQ(upgrade.status, 0) << upgrade.output;
}

TEST_F(HeapUpgrade, TakesOneHeapOrAll) {
  open_small_heap("one");
  EXPECT_THAT(farheap({"heap", "upgrade", "one"}).output, HasSubstr("is up to date"));
  EXPECT_NE(farheap({"heap", "upgrade"}).status, 0);
  EXPECT_NE(farheap({"heap", "upgrade", "one", "--all"}).status, 0);
  EXPECT_EQ(farheap({"heap", "upgrade", "missing"}).status, 3);
}

}  // namespace
}  // namespace farheap::testing
