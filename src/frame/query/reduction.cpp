#include "frame/query/reduction.hpp"

#include <absl/cleanup/cleanup.h>

#include <mutex>

#include "agents/reducer.hpp"
#include "agents/row_group.hpp"
#include "farheap/task.hpp"
#include "frame/query/parallel.hpp"
#include "frame/query/pushdown.hpp"

namespace farheap::frame {
namespace {

using agents::Columns;
using Spill = FunctionRef<void(const Columns&)>;

/// A reducer has spare capacity, and copies itself when it grows or is taken.
constexpr std::size_t kGrowthFactor = 3;

class ThreadReducer {
 public:
  ThreadReducer(const Job& job, std::size_t limit_bytes, Spill spill)
      : resources_(job.resources),
        evaluator_(job.plan),
        reducer_(agents::make_reducer(job.plan)),
        received_(agents::empty_columns(agents::state_types(job.plan))),
        limit_bytes_(limit_bytes),
        spill_(spill) {}

  void add_object(std::string_view key, std::string_view value) {
    resources_.stop.check();
    if (!evaluator_.reader().feed(key, value)) return;
    evaluator_.for_each_slice([this] {
      reducer_->add(evaluator_);
      spill_if_full();
    });
  }
  void add_piece(const agents::Piece& piece) {
    agents::clear_rows(received_);
    agents::RowGroup(piece.group).append_to(received_);
    merge(received_);
  }
  void merge(const Columns& state) {
    reducer_->merge(agents::borrow(state));
    spill_if_full();
  }
  void tighten(agents::Plan& plan) const { reducer_->tighten(plan); }
  agents::Evaluator& evaluator() { return evaluator_; }
  Columns take() { return reducer_->take(); }

 private:
  void spill_if_full() {
    const std::size_t bytes = reducer_->memory_bytes();
    resources_.memory->expect(bytes * resources_.threads * kGrowthFactor);
    // One row cannot be divided, however long it is.
    if (bytes > limit_bytes_ && reducer_->rows() > 1) spill_(take());
  }

  const Resources& resources_;
  agents::Evaluator evaluator_;
  std::unique_ptr<agents::Reducer> reducer_;
  Columns received_;
  std::size_t limit_bytes_;
  Spill spill_;
};

void take_parts(const Job& job, const agents::Plan& plan, std::vector<std::uint64_t> parts,
                Pushdown& pushdown, ThreadReducer& reducer) {
  const auto add_object = [&](auto key, auto value) { reducer.add_object(key, value); };
  const auto add_piece = [&](const agents::Piece& piece) { reducer.add_piece(piece); };
  if (pushdown.is_worthwhile()) {
    // Reading them afterwards is quicker, but does not overlap with the servers' work.
    std::vector<std::uint64_t> later;
    const auto on_resident = [&](std::string_view key, std::string_view value) {
      pushdown.is_mostly_resident() ? later.push_back(job.source.extent.object_of(key))
                                    : reducer.add_object(key, value);
    };
    parts = pushdown.run(plan, std::move(parts), {on_resident, add_piece, add_object});
    parts.insert(parts.begin(), later.begin(), later.end());
  }
  job.source.read(parts, add_object, &reducer.evaluator());
}

}  // namespace

Columns reduce(const Job& job) {
  return reduce(job, SIZE_MAX, [](const Columns& /*state*/) {});
}

Columns reduce(const Job& job, std::size_t limit_bytes, Spill spill) {
  Pushdown pushdown(job, Pushdown::Replies::kStreamed, job.resources.thread_bytes() / 4);
  ThreadReducer total(job, limit_bytes, spill);
  if (pushdown.claimants() == 1 && !job.source.is_map()) {
    agents::Plan plan = job.plan;
    for (std::vector<std::uint64_t> parts; !(parts = pushdown.claim_parts()).empty();) {
      total.tighten(plan);
      take_parts(job, plan, std::move(parts), pushdown, total);
    }
    return total.take();
  }
  if (job.source.is_map()) {
    pushdown.run_on_map([&](const agents::Piece& piece) { total.add_piece(piece); });
    return total.take();
  }
  const bool ranks = std::holds_alternative<agents::TopK>(job.plan.reduction);
  // One small call finds a threshold, where one from each thread would be as many times the
  // requests.
  if (ranks && pushdown.is_mostly_remote()) {
    take_parts(job, job.plan, pushdown.claim_parts(), pushdown, total);
  }
  Mutex merging;
  const auto share = [&](unsigned /*thread*/, std::uint64_t /*share*/) -> Delivery {
    const absl::Cleanup stop_others_on_error = [&] { pushdown.stop_claims(); };
    ThreadReducer mine(job, limit_bytes, spill);
    agents::Plan plan = job.plan;
    for (std::vector<std::uint64_t> parts; !(parts = pushdown.claim_parts()).empty();) {
      if (ranks && pushdown.is_mostly_resident()) {
        mine.tighten(plan);
      } else if (ranks && pushdown.is_worthwhile()) {
        // The best rows of all the threads give the servers a far better threshold than one's.
        const std::scoped_lock lock(merging);
        total.merge(mine.take());
        total.tighten(plan);
      }
      take_parts(job, plan, std::move(parts), pushdown, mine);
    }
    return [&, state = mine.take()] {
      const std::scoped_lock lock(merging);
      total.merge(state);
    };
  };
  run_ordered(pushdown.claimants(), job.resources.threads, share);
  return total.take();
}

}  // namespace farheap::frame
