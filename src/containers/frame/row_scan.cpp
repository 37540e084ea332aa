// The job goes forward a window at a time. The servers first reduce what they can of the window,
// and then threads turn runs of its parts into batches, from those results or from the objects.
#include "containers/frame/row_scan.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>

#include "agents/evaluator.hpp"
#include "agents/row_group.hpp"
#include "containers/frame/pushdown.hpp"

namespace farheap::frame {
namespace {

using agents::Columns;

constexpr std::uint64_t kMaxBatchParts = 64;
constexpr std::uint64_t kFetchWindowParts = 1 << 16;
constexpr std::uint64_t kLeastPartBytes = std::uint64_t{128} << 10;

/// About what one part's rows take as the job's columns.
std::uint64_t part_bytes(const Job& job) {
  const std::uint64_t widening = (job.schema.size() - 1) / job.source.schema.size() + 1;
  return widening *
         std::max(job.source.extent.decoded_bytes / (job.source.parts() + 1), kLeastPartBytes);
}

/// A thread holds a batch, what it makes of that, and two results that wait for delivery.
std::uint64_t batch_parts(const Job& job) {
  return std::clamp<std::uint64_t>(job.resources.thread_bytes() / 8 / part_bytes(job), 1,
                                   kMaxBatchParts);
}

class RowScan {
 public:
  RowScan(const Job& job, ProcessRows process)
      : job_(job),
        process_(process),
        types_(job.plan.output_types()),
        plain_(job.is_plain()),
        pushdown_(job, job.resources.memory_bytes / 4),
        threads_(job.resources.threads) {}

  void run() {
    if (job_.source.is_map()) return run_on_map();
    const std::uint64_t most_parts = batch_parts(job_) * job_.resources.threads * 3;
    job_.resources.memory->expect(std::min(job_.parts(), most_parts) * part_bytes(job_));
    for (Window window = make_window(0);;) {
      if (window.end == job_.parts()) return process(window);
      // Another thread waits for the servers to reduce the next window, while this one is used.
      Window next;
      run_ordered(2, 2, [&](unsigned /*thread*/, std::uint64_t item) -> Delivery {
        if (item == 0) return [&] { process(window); };
        next = make_window(window.end);
        return nullptr;
      });
      window = std::move(next);
    }
  }

 private:
  struct Window {
    /// Where the next begins, among the job's parts.
    std::uint64_t end = 0;
    /// Those that are still to be read, or that gave rows.
    std::vector<std::uint64_t> parts;
    absl::flat_hash_map<std::uint64_t, std::vector<std::string>> reduced;
  };
  struct Thread {
    std::unique_ptr<agents::Evaluator> evaluator;
    Columns rows;
  };

  void run_on_map() {
    pushdown_.run_on_map([&](const agents::Piece& piece) {
      Columns rows = agents::empty_columns(types_);
      agents::RowGroup(piece.group).append_to(rows);
      if (const Delivery delivery = process_(0, rows)) delivery();
    });
  }

  Window make_window(std::uint64_t begin) {
    const bool remote = pushdown_.is_worthwhile();
    Window window;
    window.end =
        std::min(job_.parts(), begin + (remote ? pushdown_.call_parts() : kFetchWindowParts));
    if (!remote) {
      window.parts = job_.list_parts(begin, window.end);
      return window;
    }
    const Extent& extent = job_.source.extent;
    const auto resident = [&](std::string_view key, std::string_view /*value*/) {
      window.parts.push_back(extent.object_of(key));
    };
    const auto reduced = [&](agents::Piece& piece) {
      std::vector<std::string>& groups = window.reduced[extent.object_of(piece.key)];
      if (groups.empty()) window.parts.push_back(extent.object_of(piece.key));
      groups.push_back(std::move(piece.group));
    };
    const std::vector<std::uint64_t> rest =
        pushdown_.run(job_.plan, job_.list_parts(begin, window.end), resident, reduced);
    window.parts.insert(window.parts.end(), rest.begin(), rest.end());
    std::ranges::sort(window.parts);
    return window;
  }

  /// Cuts the window into batches of about equal size. A reduced part counts for its rows' share.
  void process(const Window& window) {
    const std::uint64_t whole = job_.source.extent.rows / (job_.source.parts() + 1) + 1;
    std::vector<std::span<const std::uint64_t>> batches;
    std::uint64_t room = 0;
    for (const std::uint64_t& part : window.parts) {
      if (room == 0) {
        batches.emplace_back(&part, 0);
        room = batch_parts(job_) * whole;
      }
      batches.back() = {batches.back().data(), &part + 1};
      const auto found = window.reduced.find(part);
      const bool small = found != window.reduced.end() && found->second.size() == 1;
      room -=
          std::min<std::uint64_t>(room, small ? agents::RowGroup(found->second[0]).rows() : whole);
    }
    run_ordered(batches.size(), job_.resources.threads, [&](unsigned thread, std::uint64_t batch) {
      return make_batch(thread, window, batches[batch]);
    });
  }

  Delivery make_batch(unsigned thread, const Window& window, std::span<const std::uint64_t> parts) {
    Thread& mine = threads_[thread];
    Columns& rows = mine.rows;
    if (!mine.evaluator) mine.evaluator = std::make_unique<agents::Evaluator>(job_.plan);
    if (rows.empty()) rows = agents::empty_columns(types_);
    agents::clear_rows(rows);
    const auto add_object = [&](std::string_view key, std::string_view value) {
      if (plain_) return agents::RowGroup(value).append_to(rows);
      if (mine.evaluator->reader().feed(key, value) && mine.evaluator->filter()) {
        agents::append_all(rows, mine.evaluator->outputs());
      }
    };
    while (!parts.empty()) {
      const auto next_reduced = std::ranges::find_if(
          parts, [&](std::uint64_t part) { return window.reduced.contains(part); });
      job_.source.read({parts.begin(), next_reduced}, add_object,
                       plain_ ? nullptr : &mine.evaluator->reader());
      if (next_reduced == parts.end()) break;
      for (const std::string& group : window.reduced.at(*next_reduced)) {
        agents::RowGroup(group).append_to(rows);
      }
      parts = {next_reduced + 1, parts.end()};
    }
    return agents::row_count(rows) == 0 ? nullptr : process_(thread, rows);
  }

  const Job& job_;
  const ProcessRows process_;
  const agents::Types types_;
  const bool plain_;
  Pushdown pushdown_;
  std::vector<Thread> threads_;
};

}  // namespace

bool scan_rows(const Job& job, ProcessRows process) {
  try {
    if (!job.schema.empty()) RowScan(job, process).run();
    return true;
  } catch (const StopScan&) {
    return false;
  }
}

bool visit_rows(const Job& job, FunctionRef<void(Columns& rows)> visit) {
  return scan_rows(job, [visit](unsigned /*thread*/, Columns& rows) -> Delivery {
    return [visit, batch = std::move(rows)]() mutable { visit(batch); };
  });
}

}  // namespace farheap::frame
