// `farheap-bench frame-operations`: the time of each DataFrame call, on tables of several shapes.
//
// scripts/pandas_operations.py times the same in pandas, from the CSV files that this leaves.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <functional>

#include "base/random_id.hpp"
#include "farheap/csv.hpp"
#include "farheap/heap.hpp"
#include "harness/histogram.hpp"
#include "harness/random.hpp"
#include "harness/rig.hpp"
#include "scenarios/frame_operations/tables.hpp"

namespace farheap::bench {
namespace {

namespace fs = std::filesystem;

class Stopwatch {
 public:
  Stopwatch(const Heap& heap, std::string only, unsigned passes)
      : heap_(heap), only_(std::move(only)), passes_(passes) {}

  /// Whether any call whose name starts like this is to be timed.
  bool wants(const std::string& name) const {
    return name.starts_with(only_) || only_.starts_with(name);
  }
  /// `call` returns a count, usually of the rows that it gave.
  void time(const std::string& name, std::uint64_t expected,
            const std::function<std::uint64_t()>& call) {
    if (!name.starts_with(only_)) return;
    std::vector<double> seconds;
    const HeapStats before = heap_.stats();
    for (unsigned pass = 0; pass < passes_; ++pass) {
      const Instant began = Clock::now();
      wrong_ += call() == expected ? 0 : 1;
      seconds.push_back(to_seconds(Clock::now() - began));
    }
    std::ranges::sort(seconds);
    const double median_ms = seconds[seconds.size() / 2] * 1e3;
    const HeapStats after = heap_.stats();
    note(fmt::format("{:24} {:10.3f} ms, sending {} MiB and receiving {}", name, median_ms,
                     (after.bytes_sent - before.bytes_sent) / passes_ / kMiB,
                     (after.bytes_received - before.bytes_received) / passes_ / kMiB));
    report_.set(name + "_ms", median_ms);
  }
  Report report() { return report_.set("wrong", wrong_); }

 private:
  const Heap& heap_;
  std::string only_;
  unsigned passes_;
  std::uint64_t wrong_ = 0;
  Report report_;
};

/// Stores the table, and times the ways in and out.
DataFrame time_transfers(Stopwatch& watch, Heap& heap, const std::string& name, const Batch& table,
                         const fs::path& folder) {
  auto frame = heap.root<DataFrame>(name);
  frame.append(table);
  const fs::path file = folder / (name + ".csv");
  if (watch.wants(name + ".read_csv")) write_csv(frame, file);
  heap.flush();
  const auto load = [&](const Schema& schema) {
    auto loaded = heap.temporary<DataFrame>(schema);
    return read_csv(loaded, file).rows;
  };
  const std::uint64_t rows = table.size();
  watch.time(name + ".append", rows, [&] {
    auto copy = heap.temporary<DataFrame>();
    copy.append(table);
    return copy.size();
  });
  watch.time(name + ".to_batch", rows, [&] { return frame.to_batch().size(); });
  watch.time(name + ".write_csv", rows, [&] { return write_csv(frame, file); });
  watch.time(name + ".read_csv", rows, [&] { return load({}); });
  watch.time(name + ".read_csv_typed", rows, [&] { return load(table.schema); });
  return frame;
}

void time_scans(Stopwatch& watch, const DataFrame& frame) {
  const std::uint64_t rows = frame.size();
  const auto count = [&](const Expr& value) {
    return static_cast<std::uint64_t>(std::get<std::int64_t>(frame.aggregate(value.count())));
  };
  watch.time("mixed.sum", 1, [&] { return frame.aggregate({{"sum", col("price").sum()}}).size(); });
  watch.time("mixed.filter", rows / 2,
             [&] { return frame.filter(col("few") < 5).collect().size(); });
  watch.time("mixed.arithmetic", rows,
             [&] { return count(col("price") * col("real") + col("few")); });
  watch.time("mixed.month", rows, [&] { return count(col("time").month()); });
  watch.time("mixed.if_else", rows,
             [&] { return count(if_else(col("real") > 0.7, col("price"), 0)); });
  watch.time("mixed.fill_null", rows, [&] { return count(col("sparse").fill_null(0)); });
  watch.time("mixed.equals", rows / kWordKeys,
             [&] { return frame.filter(col("word") == "w0").size(); });
  watch.time("mixed.contains", rows,
             [&] { return frame.filter(col("name").contains("r/")).size(); });
  watch.time("mixed.head", 10, [&] { return frame.head(10).size(); });
  std::vector<std::uint64_t> positions(rows / 100);
  Random random(4);
  for (std::uint64_t& position : positions) position = random.below(rows);
  watch.time("mixed.gather", positions.size(), [&] { return frame.gather(positions).size(); });
}

/// Counting alone would let a join leave out its columns.
std::uint64_t stored_rows(const DataFrame& joined) {
  joined.head(1);
  return joined.size();
}

void time_reorderings(Stopwatch& watch, const DataFrame& frame) {
  const std::uint64_t rows = frame.size();
  const auto group = [&](const char* name, const std::vector<std::string>& keys,
                         std::uint64_t groups) {
    watch.time(fmt::format("mixed.group_{}", name), groups, [&] {
      return frame.group_by(keys, {{"mean", col("price").mean()}, {"max", col("real").max()}})
          .size();
    });
  };
  group("few", {"few"}, kFewKeys);
  group("word", {"word"}, kWordKeys);
  group("many", {"many"}, rows / kRowsAKey);
  group("sparse", {"sparse"}, rows / kRowsAKey / 2 + 1);
  group("name", {"name"}, rows / kRowsAKey);
  group("two", {"many", "few"}, rows);
  watch.time("mixed.distinct", rows, [&] { return frame.distinct().size(); });

  watch.time("mixed.top_k", 100, [&] { return frame.top_k(100, {"real"}).size(); });
  watch.time("mixed.top_many", rows / 40, [&] { return frame.top_k(rows / 40, {"real"}).size(); });
  for (const char* key : {"id", "few", "name"}) {
    watch.time(fmt::format("mixed.sort_{}", key), rows, [&] { return frame.sort({key}).size(); });
  }
  const FrameView narrow = frame.select({"id", "price"});
  watch.time("mixed.sort_narrow", rows, [&] { return narrow.sort({"price"}).size(); });

  const DataFrame words = frame.group_by({"word"}, {{"rows", count_rows()}});
  const DataFrame names = frame.group_by({"name"}, {{"rows", count_rows()}});
  const FrameView skewed = frame.select({"skewed", "real"}).rename("skewed", "id");
  const auto join = [&](const char* name, const FrameView& left, const FrameView& right,
                        const char* key) {
    watch.time(fmt::format("mixed.join_{}", name), rows,
               [&] { return stored_rows(left.join(right, {key})); });
  };
  join("small", frame, words, "word");
  join("large", narrow, frame.select({"id", "real"}), "id");
  join("name", frame.select({"name", "price"}), names, "name");
  join("skewed_left", skewed, narrow, "id");
  join("skewed_right", narrow, skewed, "id");
  watch.time("mixed.join_small_left", rows,
             [&] { return stored_rows(words.join(frame, {"word"})); });
  watch.time("mixed.join_then_group", kFewKeys, [&] {
    return frame.join(frame, {"id"}).group_by({"few"}, {{"sum", col("price_right").sum()}}).size();
  });
}

void time_wide(Stopwatch& watch, const DataFrame& frame) {
  const std::uint64_t rows = frame.size();
  watch.time("wide.sum", 1, [&] { return frame.aggregate({{"sum", col("c9").sum()}}).size(); });
  watch.time("wide.filter", rows / 2,
             [&] { return frame.filter(col("few") < 5).collect().size(); });
  watch.time("wide.sort", rows, [&] { return frame.sort({"id"}).size(); });
}

void time_long(Stopwatch& watch, const DataFrame& frame) {
  const std::uint64_t rows = frame.size();
  watch.time("long.contains", 0, [&] { return frame.filter(col("text").contains("a, z")).size(); });
  watch.time("long.sort", rows, [&] { return frame.sort({"text"}).size(); });
  watch.time("long.group", rows / kRowsAKey,
             [&] { return frame.group_by({"text"}, {{"rows", count_rows()}}).size(); });
}

class FrameOperationsScenario : public Scenario {
  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add("--rows", rows_, "Rows of the mixed table, a multiple of 1,000");
    flags.add("--passes", passes_, "Runs of each call; the median counts");
    flags.add("--only", only_, "Time only the calls whose names start with this");
    flags.add("--csv", folder_, "Leave the tables in this folder, as CSV");
  }

  Report run() override {
    if (passes_ == 0 || rows_ == 0 || rows_ % kWordKeys != 0) {
      throw InvalidArgument("--passes must be above zero, and --rows a multiple of 1,000");
    }
    // The cap is the runtime's budget, so that the batches going in and out do not count in it.
    Rig rig = rig_;
    rig.cap_bytes = 0;
    rig.data_bytes = rows_ * 1000;
    return rig.run({.measure = [&](Parent&) { return measure(); }});
  }

  Report measure() const {
    const fs::path folder =
        folder_.empty() ? fs::temp_directory_path() / fmt::format("farheap-{:x}", random_id())
                        : fs::path(folder_);
    fs::create_directories(folder);
    const absl::Cleanup remove_files = [&] {
      if (std::error_code ignored; folder_.empty()) fs::remove_all(folder, ignored);
    };
    Heap heap = Heap::open("tables", {.runtime = Runtime({.budget_bytes = rig_.cap_bytes})});
    Stopwatch watch(heap, only_, passes_);
    if (watch.wants("mixed")) {
      const DataFrame mixed = time_transfers(watch, heap, "mixed", make_mixed_table(rows_), folder);
      time_scans(watch, mixed);
      time_reorderings(watch, mixed);
    }
    const std::uint64_t fewer = rows_ / kRowsDivisor;
    if (watch.wants("wide")) {
      time_wide(watch, time_transfers(watch, heap, "wide", make_wide_table(fewer), folder));
    }
    if (watch.wants("long")) {
      time_long(watch, time_transfers(watch, heap, "long", make_long_table(fewer), folder));
    }
    return watch.report().set("rows", rows_);
  }

  Rig rig_;
  std::uint64_t rows_ = 4'000'000;
  unsigned passes_ = 3;
  std::string only_;
  std::string folder_;
};

const Registered<FrameOperationsScenario> kFrameOperations(
    "frame-operations", "Times each DataFrame call, on tables of several shapes");

}  // namespace
}  // namespace farheap::bench
