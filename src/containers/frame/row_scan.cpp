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
        pushdown_(job, job.resources.memory_bytes / 4),
        threads_(job.resources.threads) {}

  void run() {
    if (job_.source.is_map()) return run_on_map();
    const std::uint64_t most_parts = batch_parts(job_) * job_.resources.threads * 3;
    job_.resources.memory->expect(std::min(job_.parts(), most_parts) * part_bytes(job_));
    for (std::uint64_t begin = 0, end = 0; begin < job_.parts(); begin = end) {
      const bool remote = pushdown_.is_worthwhile();
      end = std::min(job_.parts(), begin + (remote ? pushdown_.call_parts() : kFetchWindowParts));
      reduced_.clear();
      window_ = job_.list_parts(begin, end);
      if (remote) reduce_window();
      const std::uint64_t step = batch_parts(job_);
      run_ordered((window_.size() + step - 1) / step, job_.resources.threads,
                  [&](unsigned thread, std::uint64_t batch) {
                    const auto rest = std::span(window_).subspan(batch * step);
                    return make_batch(thread, rest.first(std::min(step, rest.size())));
                  });
    }
  }

 private:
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

  /// Leaves in the window only the parts that are still to be read, or that gave rows.
  void reduce_window() {
    const Extent& extent = job_.source.extent;
    std::vector<std::uint64_t> live;
    const auto resident = [&](std::string_view key, std::string_view /*value*/) {
      live.push_back(extent.object_of(key));
    };
    window_ = pushdown_.run(job_.plan, window_, resident, [&](agents::Piece& piece) {
      std::vector<std::string>& groups = reduced_[extent.object_of(piece.key)];
      if (groups.empty()) live.push_back(extent.object_of(piece.key));
      groups.push_back(std::move(piece.group));
    });
    window_.insert(window_.end(), live.begin(), live.end());
    std::ranges::sort(window_);
  }

  Delivery make_batch(unsigned thread, std::span<const std::uint64_t> parts) {
    Thread& mine = threads_[thread];
    Columns& rows = mine.rows;
    if (!mine.evaluator) mine.evaluator = std::make_unique<agents::Evaluator>(job_.plan);
    if (rows.empty()) rows = agents::empty_columns(types_);
    agents::clear_rows(rows);
    while (!parts.empty()) {
      const auto next_reduced =
          std::ranges::find_if(parts, [&](std::uint64_t part) { return reduced_.contains(part); });
      job_.source.read({parts.begin(), next_reduced}, [&](auto key, auto value) {
        if (mine.evaluator->reader().feed(key, value) && mine.evaluator->filter()) {
          agents::append_all(rows, mine.evaluator->outputs());
        }
      });
      if (next_reduced == parts.end()) break;
      for (const std::string& group : std::as_const(reduced_).at(*next_reduced)) {
        agents::RowGroup(group).append_to(rows);
      }
      parts = {next_reduced + 1, parts.end()};
    }
    return agents::row_count(rows) == 0 ? nullptr : process_(thread, rows);
  }

  const Job& job_;
  const ProcessRows process_;
  const agents::Types types_;
  Pushdown pushdown_;
  std::vector<Thread> threads_;
  std::vector<std::uint64_t> window_;
  absl::flat_hash_map<std::uint64_t, std::vector<std::string>> reduced_;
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
