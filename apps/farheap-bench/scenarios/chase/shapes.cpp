// `farheap-bench shapes`: plain threads read linked objects of other shapes than `chase` has, some
// of which gain nothing from servers that follow pointers. journal/servers-follow-pointers.md has
// the figures.
#include <fmt/format.h>

#include <array>
#include <atomic>
#include <map>
#include <string>
#include <vector>

#include "farheap/ptr.hpp"
#include "harness/rig.hpp"
#include "job/content.hpp"
#include "job/farheap_store.hpp"
#include "job/timed_run.hpp"
#include "job/traffic.hpp"
#include "job/warm_up.hpp"
#include "job/zipf.hpp"

namespace farheap::bench {
namespace {

struct ShapeNode {
  std::array<Ptr<ShapeNode>, 4> children;
  std::array<char, 192> content;
};

/// A structure's nodes are numbered level by level, and each is made long after the one before.
struct Shape {
  enum class Use : std::uint8_t { kDescent, kAllButLastChild, kFirstOnly, kFirstsInOrderOfMaking };

  std::size_t nodes;
  std::size_t children;
  /// With `make_near`. Otherwise the children come first, and there is no hint.
  bool is_made_from_top;
  Use use;
};

class Shapes : public Scenario {
  using Node = Ptr<ShapeNode>;

  void declare(Flags& flags) override {
    flags.add("--shape", name_, "list, tree, record, unfollowed or scan");
    flags.add("--seconds", seconds_, "The length of the run, which is flat out");
    rig_.declare(flags);
  }

  Report run() override {
    const std::map<std::string, Shape> shapes{
        {"list", {16, 1, true, Shape::Use::kDescent}},
        {"tree", {255, 2, true, Shape::Use::kDescent}},
        {"record", {5, 4, true, Shape::Use::kAllButLastChild}},
        {"unfollowed", {4, 1, false, Shape::Use::kFirstOnly}},
        {"scan", {2, 1, false, Shape::Use::kFirstsInOrderOfMaking}}};
    if (!shapes.contains(name_)) throw InvalidArgument("no such --shape: " + name_);
    shape_ = shapes.at(name_);
    count_ = rig_.data_bytes / sizeof(ShapeNode) / shape_.nodes;
    if (!(seconds_ > 0) || count_ == 0)
      throw InvalidArgument("--seconds must be above zero, and --data at least 64KiB");
    return rig_.run({.measure = [&](Parent&) { return measure(); },
                     .bookkeeping_bytes = count_ * shape_.nodes * sizeof(std::uint64_t)});
  }

  Report measure() {
    numbers_.assign(count_ * shape_.nodes, 0);
    FarheapStore store;
    const Crew crew = Crew::form(store, {});
    make(store.heap(), crew);
    const Zipf zipf(count_, Mix().zipf);
    std::uint64_t runs = 0;
    const auto run = [&](RunPlan plan) {
      plan.query = [&](std::uint64_t seed) { query(zipf, seed); };
      plan.workers = Workers::kPlainThreads;
      plan.seed = ++runs;
      return timed_run(store, crew, plan);
    };
    warm_up([&] { return run({.length = std::chrono::seconds(1), .lead_in = {}}); },
            rig_.cap_bytes / sizeof(ShapeNode));
    const RunResult result = run({.length = from_seconds(seconds_)});
    note(fmt::format("{} run: {}", name_, result.summary()));
    return result.report(false).set("wrong", wrong_.load());
  }

  Node node_at(std::uint64_t structure, std::size_t place) const {
    return place < shape_.nodes ? Node({heap_id_, numbers_[(structure * shape_.nodes) + place]})
                                : nullptr;
  }
  std::size_t child_of(std::size_t place, std::size_t child) const {
    return (place * shape_.children) + child + 1;
  }

  void make(Heap& heap, const Crew& crew) {
    heap_id_ = heap.make<ShapeNode>().id().heap;
    for (std::size_t pass = 0; pass < shape_.nodes; ++pass) {
      const std::size_t place = shape_.is_made_from_top ? pass : shape_.nodes - 1 - pass;
      run_threads(crew.threads, crew.cpus, [&](unsigned thread) {
        const std::uint64_t end = count_ * (thread + 1) / crew.threads;
        for (std::uint64_t i = count_ * thread / crew.threads; i < end; ++i)
          make_node(heap, place == 0 ? i : shuffled(i), place);
      });
    }
    heap.flush();
  }
  void make_node(Heap& heap, std::uint64_t structure, std::size_t place) {
    ShapeNode node{};
    const std::uint64_t index = (structure * shape_.nodes) + place;
    fill_content(node.content, index + 1);
    if (!shape_.is_made_from_top) node.children[0] = node_at(structure, child_of(place, 0));
    const Node parent = shape_.is_made_from_top && place != 0
                            ? node_at(structure, (place - 1) / shape_.children)
                            : nullptr;
    const Node made = heap.make_near<ShapeNode>(parent.id(), node);
    numbers_[index] = made.id().number;
    if (!parent) return;
    parent.update([&](ShapeNode& it) { it.children.at((place - 1) % shape_.children) = made; });
  }
  std::uint64_t shuffled(std::uint64_t index) const { return index * 2654435761 % count_; }

  // In stretches that no other thread is near, or it would find them resident.
  std::uint64_t next_to_scan() {
    constexpr std::uint64_t kStretch = 40'000;
    static thread_local std::uint64_t next = 0;
    if (next % kStretch == 0) next = scanned_.fetch_add(kStretch);
    return next++ % count_;
  }

  void query(const Zipf& zipf, std::uint64_t seed) {
    Random random(seed);
    for (std::size_t reads = 0; reads < kKeysPerQuery;) {
      const std::uint64_t structure = shape_.use == Shape::Use::kFirstsInOrderOfMaking
                                          ? next_to_scan()
                                          : shuffled(zipf.draw(random));
      const auto read = [&](Node node, std::size_t place) {
        const auto guard = node.read();
        ++reads;
        if (!content_matches({guard->content.data(), guard->content.size()},
                             (structure * shape_.nodes) + place + 1)) {
          ++wrong_;
        }
        return guard->children;
      };
      auto children = read(node_at(structure, 0), 0);
      if (shape_.use == Shape::Use::kAllButLastChild) {
        for (std::size_t i = 0; i + 1 < shape_.children; ++i) read(children.at(i), child_of(0, i));
      }
      for (std::size_t place = 0; shape_.use == Shape::Use::kDescent && children[0];) {
        const std::size_t child = random.below(shape_.children);
        place = child_of(place, child);
        children = read(children.at(child), place);
      }
    }
  }

  Rig rig_;
  std::string name_ = "list";
  double seconds_ = 10;
  Shape shape_{};
  std::uint64_t count_ = 0;
  std::uint64_t heap_id_ = 0;
  std::vector<std::uint64_t> numbers_;
  std::atomic<std::uint64_t> scanned_{0};
  std::atomic<std::uint64_t> wrong_{0};
};

const Registered<Shapes> kShapes("shapes", "Plain threads read lists, trees and linked records");

}  // namespace
}  // namespace farheap::bench
