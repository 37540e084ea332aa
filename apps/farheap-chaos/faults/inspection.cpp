#include "faults/inspection.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/units.hpp"
#include "cluster/child_process.hpp"
#include "cluster/scratch.hpp"
#include "farheap/errors.hpp"
#include "faults/scenarios.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/open_heap.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

/// Of the space outside the repair headroom.
constexpr double kLeastFullness = 0.85;
/// The pool's figures are up to a quarter of a second old.
constexpr auto kStatusAge = 500ms;
constexpr std::uint64_t kSettingsBytes = 1 * kKiB;
/// Both copies of the mark that a crash can leave on an object. No call removes it.
constexpr std::uint64_t kMarkBytes = 144;

/// Exactly what the spare copies of a heap's settings take on both servers.
std::uint64_t bytes_of_spare_settings(const Heap& opened) {
  const auto each = [](std::string_view name, std::size_t value_bytes) {
    return 2 * protocol::footprint(name.size() + sizeof(std::uint64_t), value_bytes);
  };
  runtime::OpenHeap& heap = unwrap(opened.objects()).heap();
  return heap.shard_count() * (each("id-block", sizeof(std::uint64_t)) +
                               each("pointer-id", heap.catalog().pointer_ids().encode().size()));
}

/// The same for the mirrors of its format, their marks, and their listing as garbage.
std::uint64_t bytes_of_mirrored_settings(const Heap& opened) {
  runtime::OpenHeap& heap = unwrap(opened.objects()).heap();
  const runtime::MirrorFormat& format = heap.catalog().mirrors().format();
  const runtime::MirrorFormat::Record record{0, "format", "4"};
  const std::uint64_t mirror = protocol::footprint(format.keys_of(record).front().size(),
                                                   runtime::MirrorFormat::encode(record)->size());
  // An epoch, a count, and the shards.
  const std::uint64_t mark =
      protocol::footprint(std::string_view("mark").size() + sizeof(std::uint64_t),
                          sizeof(std::uint64_t) + ((1 + format.count()) * sizeof(std::uint32_t)));
  return 2 * ((format.count() * mirror) + (heap.shard_count() * mark) +
              protocol::footprint(sizeof(protocol::ContainerId), 0));
}

json ask(cluster::LocalCluster& pool, const std::string& call,
         const json& arguments = json::object()) {
  return json::parse(pool.call(call, arguments.dump()));
}

double fullness(const cluster::ClusterStatus& status, std::uint64_t most_credit_bytes) {
  const json figures = json::parse(status.json);
  const auto bytes = [&](const char* name) { return figures.at(name).get<std::uint64_t>(); };
  const std::uint64_t taken =
      status.used_bytes + std::min(bytes("credit_bytes"), most_credit_bytes);
  return static_cast<double>(taken) /
         static_cast<double>(bytes("capacity_bytes") - bytes("headroom_bytes"));
}

/// `complaint` is empty once all is well. Reports its last one otherwise.
void expect_soon(Violation violation, Report& report, FunctionRef<std::string()> complaint) {
  const Instant deadline = Clock::now() + 30s;
  for (std::string text; !(text = complaint()).empty(); std::this_thread::sleep_for(100ms)) {
    if (Clock::now() > deadline) return report.add(violation, text);
  }
}

void expect_equal_copies(cluster::LocalCluster& pool, const std::string& heap, Report& report) {
  constexpr int kCopiesDiffer = 2;
  // A shard that is being moved cannot be compared yet.
  expect_soon(Violation::kHang, report, [&]() -> std::string {
    const auto [status, answer] = run_farheap(pool, {"verify", heap, "--json"});
    const std::string text = fmt::format("verify {}: {:.600}", heap, answer);
    if (status == kCopiesDiffer) report.add(Violation::kCopiesDiffer, text);
    return status == 0 || status == kCopiesDiffer ? "" : text;
  });
}

HeapOptions options_for(cluster::LocalCluster& pool, HeapOptions options) {
  options.pool = pool.pool();
  options.key_file = pool.key_file();
  if (!options.runtime) options.runtime = Runtime({.budget_bytes = 32 * kMiB});
  return options;
}

}  // namespace

Heap open_here(cluster::LocalCluster& pool, const std::string& name, HeapOptions options) {
  return Heap::open(name, options_for(pool, std::move(options)));
}

void collect_here(cluster::LocalCluster& pool, const std::string& name) try {
  const HeapOptions options =
      options_for(pool, {.create = false, .take_over = true, .wait_for_owner = Milliseconds(0)});
  fmt::print(stderr, "  ({} objects collected)\n",
             Heap::collect(name, options, kNoPointersElsewhere));
} catch (const OutcomeUnknown& error) {
  throw Unavailable(error.what());  // The owner that it may have fenced is dead.
}

CommandResult run_farheap(cluster::LocalCluster& pool, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), cluster::sibling_program("farheap"));
  arguments.push_back("--pool=" + pool.pool());
  arguments.push_back("--secret-file=" + pool.secret_file());
  const cluster::ScratchFolder folder;
  const std::filesystem::path log = folder.path() / "output";
  CommandResult result{cluster::ChildProcess({arguments, {}, log}).wait(), {}};
  std::ifstream lines(log);
  for (std::string line; std::getline(lines, line);) result.output = line;
  return result;
}

void repeat_while_unavailable(FunctionRef<void()> call) {
  for (const Instant deadline = Clock::now() + kRecoveryLimit;;) {
    try {
      return call();
    } catch (const Unavailable&) {
      if (Clock::now() > deadline) throw;
    }
  }
}

void expect_in_use(cluster::LocalCluster& pool, const std::string& heap, Report& report) try {
  open_here(pool, heap, {.create = false, .timeout = 6s});
  report.add(Violation::kStolenHeap, heap + " was opened while its owner was alive");
} catch (const Error& error) {
  const bool expected = dynamic_cast<const HeapInUse*>(&error) != nullptr ||
                        dynamic_cast<const Unavailable*>(&error) != nullptr;
  if (!expected) report.add(Violation::kUnexpectedError, heap + "'s rival: " + error.what());
}

void expect_nearly_full(cluster::LocalCluster& pool, std::uint64_t unsaved_bytes, Report& report) {
  std::this_thread::sleep_for(kStatusAge);
  const double share = fullness(pool.status(), unsaved_bytes);
  fmt::print(stderr, "  (PoolFull at {:.1f}%)\n", 100 * share);
  if (share < kLeastFullness)
    report.add(Violation::kEarlyPoolFull, fmt::format("refused at {:.1f}% full", 100 * share));
}

void expect_within_limit(cluster::LocalCluster& pool, Report& report) {
  // A shard that is moving, or has just moved, has three copies in the figures.
  double share = 0;
  Instant still_since = Clock::now();
  pool.wait_until(
      [&](const cluster::ClusterStatus& status) {
        share = fullness(status, 0);
        if (status.moving_shards != 0 || !status.healthy) still_since = Clock::now();
        return share <= 1 || Clock::now() - still_since > 2 * kStatusAge;
      },
      kRecoveryLimit);
  if (share > 1)
    report.add(Violation::kOverLimit, fmt::format("the pool holds {:.2f}% of it", 100 * share));
}

void expect_only_heaps_take_room(cluster::LocalCluster& pool, Report& report) {
  expect_soon(Violation::kLeak, report, [&]() -> std::string {
    std::uint64_t in_heaps = 0;
    for (const json& heap : ask(pool, "heap.list"))
      in_heaps += heap.at("used_bytes").get<std::uint64_t>();
    const json status = ask(pool, "status");
    const std::uint64_t stored = status.at("used_bytes");
    const std::uint64_t prepaid = status.at("credit_bytes");
    if (stored == in_heaps && prepaid == 0) return "";
    return fmt::format("closed heaps take {} B, but the pool stores {} B and has {} B prepaid",
                       in_heaps, stored, prepaid);
  });
}

void inspect_closed_heaps(cluster::LocalCluster& pool, Report& report) {
  for (const json& heap : ask(pool, "heap.list"))
    expect_equal_copies(pool, heap.at("name").get<std::string>(), report);
  expect_only_heaps_take_room(pool, report);
}

void empty_and_destroy(cluster::LocalCluster& pool, const std::string& heap, Report& report) {
  Heap opened = open_here(pool, heap, {.create = false});
  for (const std::string& root : opened.root_names()) opened.remove_root(root);
  std::uint64_t allowed =
      kSettingsBytes + bytes_of_spare_settings(opened) + bytes_of_mirrored_settings(opened);
  opened.for_each_object([&](ObjectId id, std::string_view bytes) {
    if (!is_value_in(Container::kPointers, bytes)) allowed += kMarkBytes;
    Ptr<char>(id).free();
  });
  // Freeing a shared object by its ID leaves its count.
  const ObjectSpace objects = opened.objects();
  for (ObjectScan scan = objects.scan(/*keys_only=*/true); scan.next();) {
    if (scan.key().size() > sizeof(ObjectId::number)) objects.erase(scan.key());
  }
  opened.flush();
  expect_soon(Violation::kLeak, report, [&] {
    const std::uint64_t left = ask(pool, "heap.show", {{"heap", heap}}).at("used_bytes");
    return left <= allowed ? "" : fmt::format("{} is empty, but takes {} B", heap, left);
  });
  opened.destroy();
}

}  // namespace farheap::chaos
