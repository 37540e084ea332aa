// In order, the job goes forward a window at a time. The servers first reduce what they can of the
// window, and then threads turn runs of its parts into batches, from those results or from the
// objects. With no order to keep, each thread calls the servers for itself and waits for no other.
#include "frame/query/row_scan.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <memory>

#include "agents/evaluator.hpp"
#include "agents/row_group.hpp"
#include "frame/query/pushdown.hpp"

namespace farheap::frame {
namespace {

using agents::Columns;

constexpr std::uint64_t kMaxBatchParts = 64;
constexpr std::uint64_t kFetchWindowParts = 1 << 16;
constexpr std::uint64_t kLeastPartBytes = std::uint64_t{128} << 10;

std::uint64_t computed_text_bytes(const Job& job) {
  return job.is_plain() ? 0 : agents::PlanCost(job.plan).computed_text_bytes(job.part_size());
}

/// Whether what the job computes for one part is too much for a batch.
bool must_split_parts(const Job& job) {
  return !job.source.is_map() &&
         job.computed_part_bytes() >
             std::max(job.resources.memory_bytes / 8, agents::kRegisterBytes);
}

/// About what one part's rows take as the job's columns.
std::uint64_t part_bytes(const Job& job) {
  // A frame has no columns before its first append.
  const std::size_t stored = std::max<std::size_t>(job.source.schema.size(), 1);
  const std::uint64_t widening = (std::max(job.schema.size(), stored) + stored - 1) / stored;
  const std::uint64_t average = job.source.extent.decoded_bytes / (job.source.parts() + 1);
  const std::uint64_t text_bytes = job.gives_text() ? job.part_size().text_bytes : 0;
  return std::max({widening * std::max(average, kLeastPartBytes), text_bytes,
                   job.resources.long_row_bytes}) +
         computed_text_bytes(job);
}

std::uint64_t part_rows(const Job& job) {
  return job.source.extent.rows / (job.source.parts() + 1) + 1;
}

/// A thread holds a batch, what it makes of that, and two results that wait for delivery.
std::uint64_t batch_parts(const Job& job) {
  return std::clamp<std::uint64_t>(job.resources.thread_bytes() / 8 / part_bytes(job), 1,
                                   kMaxBatchParts);
}

/// Gathers one thread's rows, from objects and from the servers' results.
class BatchMaker {
 public:
  explicit BatchMaker(const Job& job) : job_(job), plain_(job.is_plain()), evaluator_(job.plan) {}

  /// The last batch may have been moved from.
  void clear() {
    if (rows_.empty()) rows_ = agents::empty_columns(job_.plan.output_types());
    agents::clear_rows(rows_);
  }
  void add_group(std::string_view group) { agents::RowGroup(group).append_to(rows_); }
  void add_object(std::string_view key, std::string_view value) {
    job_.resources.stop.check();
    if (plain_) return add_group(value);
    if (!evaluator_.reader().feed(key, value)) return;
    evaluator_.for_each_slice([this] { agents::append_all(rows_, evaluator_.outputs()); });
  }
  void add_parts(std::span<const std::uint64_t> parts,
                 const std::function<void()>& after_each = {}) {
    job_.source.read(parts, std::bind_front(&BatchMaker::add_object, this),
                     plain_ ? nullptr : &evaluator_, after_each);
  }
  Columns& rows() { return rows_; }

 private:
  const Job& job_;
  const bool plain_;
  agents::Evaluator evaluator_;
  Columns rows_;
};

void expect_batches(const Job& job) {
  const std::uint64_t most_parts = batch_parts(job) * job.resources.threads * 3;
  job.resources.memory->expect(std::min(job.parts(), most_parts) * part_bytes(job));
}

/// Takes parts until there are none left, or it has made `most_claims`.
void scan_share(const Job& job, Pushdown& pushdown, std::uint64_t most_claims,
                FunctionRef<void(Columns&)> process) {
  absl::Cleanup stop_others_on_error = [&] { pushdown.stop_claims(); };
  agents::Plan plan = job.plan;
  if (plan.layout.shape == agents::Shape::kRowGroups)
    plan.layout.chunk_records = agents::kMaxGroupRows;
  BatchMaker batch(job);
  batch.clear();
  const std::uint64_t step = batch_parts(job);
  const std::uint64_t full_bytes = step * part_bytes(job) / 2;
  const auto process_from = [&](std::size_t least_bytes) {
    if (agents::decoded_bytes(batch.rows()) < least_bytes) return;
    process(batch.rows());
    batch.clear();
  };
  std::function<void()> after_each_part;
  if (job.gives_unmeasured_text()) after_each_part = [&] { process_from(full_bytes); };
  for (std::vector<std::uint64_t> parts;
       most_claims-- > 0 && !(parts = pushdown.claim_parts()).empty();) {
    if (pushdown.is_worthwhile()) {
      // Resident objects wait until after the call, so that `process` runs with none pinned.
      std::vector<std::uint64_t> resident;
      const auto on_resident = [&](std::string_view key, std::string_view /*value*/) {
        resident.push_back(job.source.extent.object_of(key));
      };
      const auto on_piece = [&](const agents::Piece& piece) {
        batch.add_group(piece.group);
        process_from(full_bytes);
      };
      const auto on_copy = [&](std::string_view key, std::string_view value) {
        batch.add_object(key, value);
        process_from(full_bytes);
      };
      parts = pushdown.run(plan, std::move(parts), {on_resident, on_piece, on_copy});
      parts.insert(parts.begin(), resident.begin(), resident.end());
    }
    for (std::size_t done = 0; done < parts.size(); done += step) {
      batch.add_parts(std::span(parts).subspan(done, std::min(step, parts.size() - done)),
                      after_each_part);
      process_from(full_bytes);
    }
  }
  process_from(1);
  std::move(stop_others_on_error).Cancel();
}

class RowScan {
 public:
  RowScan(const Job& job, ProcessRows process)
      : job_(job),
        process_(process),
        pushdown_(job, Pushdown::Replies::kHeld, job.resources.memory_bytes / 4),
        threads_(job.resources.threads) {}

  void run() {
    if (job_.source.is_map()) return run_on_map();
    expect_batches(job_);
    if (must_split_parts(job_)) return run_by_slices();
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
  struct Reduced {
    absl::InlinedVector<std::string, 1> groups;
    /// How many average rows it counts for.
    std::uint64_t weight = 0;
  };
  struct Window {
    /// Where the next begins, among the job's parts.
    std::uint64_t end = 0;
    /// Those that are still to be read, or that gave rows.
    std::vector<std::uint64_t> parts;
    absl::flat_hash_map<std::uint64_t, Reduced> reduced;
  };

  void run_on_map() {
    pushdown_.run_on_map([&](const agents::Piece& piece) {
      Columns rows = agents::empty_columns(job_.plan.output_types());
      agents::RowGroup(piece.group).append_to(rows);
      deliver_now(rows);
    });
  }

  /// On this thread alone, so that no slice waits for its turn.
  void run_by_slices() {
    agents::Evaluator evaluator(job_.plan);
    for (std::uint64_t part = 0; part < job_.parts(); ++part) {
      job_.resources.stop.check();
      // The caller's code runs meanwhile, so nothing stays pinned.
      std::optional<std::pair<std::string, std::string>> object;
      job_.source.read(job_.list_parts(part, part + 1),
                       [&](auto key, auto value) { object.emplace(key, value); });
      if (!object || !evaluator.reader().feed(object->first, object->second)) continue;
      evaluator.for_each_slice([&] {
        Columns rows = agents::empty_columns(job_.plan.output_types());
        agents::append_all(rows, evaluator.outputs());
        deliver_now(rows);
      });
    }
  }

  void deliver_now(Columns& rows) {
    if (const Delivery delivery = process_(0, rows)) delivery();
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
      Reduced& part = window.reduced[extent.object_of(piece.key)];
      if (part.groups.empty()) window.parts.push_back(extent.object_of(piece.key));
      part.weight += weight_of(piece.group);
      part.groups.push_back(std::move(piece.group));
    };
    const std::vector<std::uint64_t> rest =
        pushdown_.run(job_.plan, job_.list_parts(begin, window.end), {resident, reduced, resident});
    window.parts.insert(window.parts.end(), rest.begin(), rest.end());
    std::ranges::sort(window.parts);
    return window;
  }

  /// Its rows may be far longer than the average, and each may repeat the group's longest text.
  std::uint64_t weight_of(std::string_view group) const {
    const std::uint64_t rows = agents::RowGroup(group).rows();
    if (!job_.gives_text()) return rows;
    const std::uint64_t most_bytes = std::min(rows * group.size(), kLeastPartBytes);
    return std::max(rows, part_rows(job_) * most_bytes / kLeastPartBytes);
  }

  /// On this thread alone, since only reading shows where a batch must end.
  void process_by_bytes(const Window& window) {
    BatchMaker batch(job_);
    batch.clear();
    const auto deliver = [&] {
      deliver_now(batch.rows());
      batch.clear();
    };
    const std::function<void()> deliver_if_full = [&] {
      if (agents::decoded_bytes(batch.rows()) >= kLeastPartBytes ||
          agents::row_count(batch.rows()) >= kMaxBatchParts)
        deliver();
    };
    for (std::span<const std::uint64_t> parts = window.parts; !parts.empty(); deliver_if_full()) {
      parts = add_some(batch, window, parts, deliver_if_full);
    }
    if (agents::row_count(batch.rows()) != 0) deliver();
  }

  /// Adds parts up to and including the first that is reduced, and returns the rest.
  static std::span<const std::uint64_t> add_some(
      BatchMaker& batch, const Window& window, std::span<const std::uint64_t> parts,
      const std::function<void()>& after_each_read = {}) {
    const auto next_reduced = std::ranges::find_if(
        parts, [&](std::uint64_t part) { return window.reduced.contains(part); });
    if (next_reduced != parts.begin())
      batch.add_parts({parts.begin(), next_reduced}, after_each_read);
    if (next_reduced == parts.end()) return {};
    for (const std::string& group : window.reduced.at(*next_reduced).groups) batch.add_group(group);
    return {next_reduced + 1, parts.end()};
  }

  /// Cuts the window into batches of about equal size. A reduced part counts for its rows' share.
  void process(const Window& window) {
    if (job_.gives_unmeasured_text()) return process_by_bytes(window);
    const std::uint64_t whole = part_rows(job_);
    std::vector<std::span<const std::uint64_t>> batches;
    const std::uint64_t batch_rows = batch_parts(job_) * whole;
    std::uint64_t room = 0;
    for (const std::uint64_t& part : window.parts) {
      if (room == 0) {
        batches.emplace_back(&part, 0);
        room = batch_rows;
      }
      batches.back() = {batches.back().data(), &part + 1};
      const auto found = window.reduced.find(part);
      room -= std::min(room, found != window.reduced.end() ? found->second.weight : whole);
    }
    run_ordered(batches.size(), job_.resources.threads, [&](unsigned thread, std::uint64_t batch) {
      return make_batch(thread, window, batches[batch]);
    });
  }

  Delivery make_batch(unsigned thread, const Window& window, std::span<const std::uint64_t> parts) {
    if (!threads_[thread]) threads_[thread] = std::make_unique<BatchMaker>(job_);
    BatchMaker& batch = *threads_[thread];
    batch.clear();
    if (job_.plan.filters.empty() && !job_.plan.rows) {
      agents::reserve_rows(batch.rows(), parts.size() * part_rows(job_) * 9 / 8);
    }
    while (!parts.empty()) parts = add_some(batch, window, parts);
    return agents::row_count(batch.rows()) == 0 ? nullptr : process_(thread, batch.rows());
  }

  const Job& job_;
  const ProcessRows process_;
  Pushdown pushdown_;
  std::vector<std::unique_ptr<BatchMaker>> threads_;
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

void scan_unordered(const Job& job, FunctionRef<void(unsigned, Columns&)> process) {
  if (job.source.is_map() || job.schema.empty() || must_split_parts(job)) {
    scan_rows(job,
              [process](unsigned thread, Columns& rows) { return process(thread, rows), nullptr; });
    return;
  }
  expect_batches(job);
  Pushdown pushdown(job, Pushdown::Replies::kStreamed, job.resources.thread_bytes() / 4);
  // One small call shows how large the others may be.
  if (pushdown.is_mostly_remote()) {
    scan_share(job, pushdown, 1, [&](Columns& rows) { process(0, rows); });
  }
  run_ordered(pushdown.claimants(), job.resources.threads, [&](unsigned thread, std::uint64_t) {
    scan_share(job, pushdown, UINT64_MAX, [&](Columns& rows) { process(thread, rows); });
    return nullptr;
  });
}

bool visit_rows(const Job& job, FunctionRef<void(Columns& rows)> visit) {
  return scan_rows(job, [visit](unsigned /*thread*/, Columns& rows) -> Delivery {
    return [visit, batch = std::move(rows)]() mutable { visit(batch); };
  });
}

}  // namespace farheap::frame
