#include "frame/query/pushdown.hpp"

#include <algorithm>
#include <iterator>

#include "agents/query_agent.hpp"
#include "agents/registry.hpp"
#include "agents/row_group.hpp"
#include "base/pause_point.hpp"
#include "runtime/catalog/agent_calls.hpp"
#include "runtime/catalog/whole_reads.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::frame {
namespace {

/// Fewer objects than this arrive in one round trip anyway.
constexpr std::uint64_t kLeastParts = 8;
constexpr std::uint64_t kFirstCallParts = 512;
/// A call is split among the shards, and each request has a cost of its own.
constexpr std::uint64_t kLeastClaimedCallParts = 2048;
/// A thread is not worth starting for less.
constexpr std::uint64_t kLeastThreadParts = 16;
constexpr std::uint64_t kFetchParts = 256;
/// A call becomes about this many requests, one for each shard.
constexpr std::size_t kRequestsACall = 64;
constexpr std::size_t kLeastInFlight = 4;

/// Servers idle between calls, so large ones are best, but each part of one takes some memory.
std::uint64_t most_call_parts(std::size_t memory_bytes) {
  constexpr std::size_t kPartBytes = 96;
  return std::clamp<std::uint64_t>(memory_bytes / kPartBytes, 4096, 32768);
}

std::vector<std::uint32_t> columns_worth_copying(const Job& job) {
  if (job.source.layout.shape != agents::Shape::kRowGroups) return {};
  std::vector<std::uint32_t> columns = job.plan.loaded_columns();
  if (columns.size() * 4 > job.source.schema.size() * 3) return {};
  return columns;
}

/// About how many of the job's parts are resident, from 0 to 1.
double resident_share(const Job& job) {
  constexpr std::uint64_t kSamples = 16;
  if (job.parts() < kSamples) return 1;
  double residents = 0;
  for (std::uint64_t i = 0; i < kSamples; ++i) {
    const std::string key = job.source.extent.key(job.part(i * job.parts() / kSamples));
    residents += job.source.space.is_local(key) ? 1 : 0;
  }
  return residents / kSamples;
}

/// Whether the replies are sure to leave the caller little to do.
bool gives_few_rows(const agents::Plan& plan) {
  const auto* group_by = std::get_if<agents::GroupBy>(&plan.reduction);
  return group_by != nullptr ? group_by->folds.size() == plan.outputs.size()
                             : std::holds_alternative<agents::TopK>(plan.reduction);
}

/// Whether the servers would only copy each object's text into a reply.
bool gives_long_rows_back(const Job& job) {
  const Source& source = job.source;
  const auto is_text = [&](std::uint32_t column) {
    return source.schema[column].type == ColumnType::kString;
  };
  return job.resources.long_row_bytes > 0 && job.plan.filters.empty() &&
         source.extent.rows <= 2 * source.parts() &&
         std::ranges::count_if(job.plan.loaded_columns(), is_text) ==
             std::ranges::count(source.schema, ColumnType::kString, &Field::type);
}

agents::Partial decode_partial(std::string_view bytes) {
  pause_point("agent.replied");
  std::optional<agents::Partial> partial = protocol::decode<agents::Partial>(bytes);
  if (!partial)
    throw InvalidArgument("a server's agent gave a malformed result; check its version");
  return std::move(*partial);
}

}  // namespace

Pushdown::Pushdown(const Job& job, Replies replies, std::size_t reply_bytes)
    : job_(job),
      replies_(replies),
      reply_bytes_(reply_bytes),
      columns_(replies == Replies::kStreamed ? columns_worth_copying(job)
                                             : std::vector<std::uint32_t>()),
      resident_share_(resident_share(job)),
      mode_(first_mode()),
      // A top-k needs a threshold to send. But a group-by that reduces too little is soon declined,
      // at the same cost however large the call.
      call_parts_(std::holds_alternative<agents::GroupBy>(job.plan.reduction)
                      ? most_call_parts(reply_bytes)
                      : kFirstCallParts),
      request_bytes_(agents::kPageResultBytes / 2) {}

Pushdown::Mode Pushdown::first_mode() const {
  const agents::Plan& plan = job_.plan;
  const Placement placement = job_.resources.placement;
  if (placement == Placement::kLocal || plan.filters.size() > agents::kMaxFilters ||
      protocol::encode(plan).size() > agents::kMaxArgumentBytes) {
    return Mode::kFetch;
  }
  if (placement == Placement::kServers || job_.source.is_map()) return Mode::kRunPlan;
  if (job_.parts() < kLeastParts) return Mode::kFetch;
  if (gives_long_rows_back(job_)) return Mode::kFetch;
  if (!plan.filters.empty() || plan.rows ||
      !std::holds_alternative<agents::Select>(plan.reduction)) {
    return Mode::kRunPlan;
  }
  if (!columns_.empty() && columns_.size() <= plan.outputs.size()) return Mode::kCopyColumns;
  const bool narrows = !columns_.empty() || plan.outputs.size() * 2 <= job_.source.schema.size();
  return narrows ? Mode::kRunPlan : Mode::kFetch;
}

bool Pushdown::is_mostly_remote() const {
  return resident_share_ <= 0.25 && job_.parts() >= kLeastClaimedCallParts && is_worthwhile();
}

std::uint64_t Pushdown::claim_size() const {
  const std::uint64_t total = job_.parts();
  const std::uint64_t fair = (total - std::min(total, claimed_.load())) / job_.resources.threads;
  if (!is_worthwhile()) return std::clamp(fair, kLeastThreadParts, kFetchParts);
  if (is_mostly_resident()) return std::clamp(fair, kLeastThreadParts, kLeastClaimedCallParts);
  // What the servers do, they share out among themselves, and they like few and large requests.
  const std::uint64_t even = total / job_.resources.threads + 1;
  const std::uint64_t share =
      resident_share_ <= 0.25 ? even : std::max(fair, std::min(even, kLeastClaimedCallParts));
  const bool is_light = resident_share_ <= 0.25 && gives_few_rows(job_.plan);
  return std::min(call_parts(),
                  std::max(share, is_light ? kLeastClaimedCallParts : kRequestsACall));
}

std::vector<std::uint64_t> Pushdown::claim_parts() {
  const std::uint64_t total = job_.parts();
  const std::uint64_t count = claim_size();
  const std::uint64_t begin = std::min(total, claimed_.fetch_add(count));
  return job_.list_parts(begin, std::min(total, begin + count));
}

unsigned Pushdown::claimants() const {
  return static_cast<unsigned>(
      std::min<std::uint64_t>(job_.resources.threads, job_.parts() / kLeastThreadParts + 1));
}

std::vector<std::uint64_t> Pushdown::run(const agents::Plan& plan, std::vector<std::uint64_t> parts,
                                         const Visitor& visitor) {
  if (mode_ == Mode::kRunPlan) {
    Outcome outcome = call(plan, parts, visitor.on_resident, visitor.on_piece);
    learn(Mode::kRunPlan, outcome);
    parts = std::move(outcome.rest);
  }
  std::vector<std::uint64_t> rest;
  std::span<const std::uint64_t> left = parts;
  while (!left.empty() && mode_ == Mode::kCopyColumns) {
    const auto some = left.first(std::min<std::size_t>(left.size(), call_parts()));
    std::ranges::copy(copy_columns(some, visitor), std::back_inserter(rest));
    left = left.subspan(some.size());
  }
  rest.insert(rest.end(), left.begin(), left.end());
  std::ranges::sort(rest);
  return rest;
}

std::vector<std::uint64_t> Pushdown::copy_columns(std::span<const std::uint64_t> parts,
                                                  const Visitor& visitor) {
  agents::Plan plan = plain_job({.schema = job_.source.schema}, {}).plan;
  plan.outputs = columns_;
  Outcome outcome = call(std::move(plan), parts, visitor.on_resident, [&](agents::Piece& piece) {
    const agents::RowGroup group(piece.group);
    visitor.on_copy(piece.key, group.spread(columns_, job_.source.schema.size()));
  });
  learn(Mode::kCopyColumns, outcome);
  return std::move(outcome.rest);
}

Pushdown::Outcome Pushdown::call(agents::Plan plan, std::span<const std::uint64_t> parts,
                                 VisitObject on_resident, VisitPiece on_piece) {
  const Extent& extent = job_.source.extent;
  Outcome outcome;
  std::vector<std::string> keys;
  for (const std::uint64_t part : parts) {
    part < extent.objects ? keys.push_back(extent.key(part)) : outcome.rest.push_back(part);
  }
  if (keys.empty()) return outcome;

  std::uint64_t residents = 0;
  const auto resident = [&](std::string_view key, std::string_view value) {
    job_.source.check_intact();
    ++residents;
    on_resident(key, value);
  };
  const auto replied = [&](std::string_view bytes) {
    job_.source.check_intact();
    job_.resources.stop.check();
    agents::Partial partial = decode_partial(bytes);
    ++outcome.requests;
    outcome.objects_read += partial.objects_read;
    outcome.bytes_read += partial.bytes_read;
    outcome.reply_bytes += bytes.size();
    outcome.declined += partial.declined.size();
    for (const std::string& key : partial.declined) outcome.rest.push_back(extent.object_of(key));
    for (agents::Piece& piece : partial.pieces) on_piece(piece);
  };
  plan.prune();
  const bool held = replies_ == Replies::kHeld;
  plan.max_result_bytes =
      held ? std::max(reply_bytes_ / kRequestsACall, kMaxChunkBytes) : agents::kPageResultBytes;
  const std::size_t in_flight =
      held ? runtime::kMaxAgentRequests
           : std::clamp(reply_bytes_ / request_bytes_, kLeastInFlight, runtime::kMaxAgentRequests);
  runtime::run_agent(job_.source.space, agents::kQueryAgent, protocol::encode(plan), keys, resident,
                     replied, in_flight);
  job_.source.check_intact();
  if (residents + outcome.objects_read + outcome.declined == keys.size()) return outcome;
  runtime::check_not_removed(unwrap(job_.source.space));
  if (job_.plan.layout.shape == agents::Shape::kRowGroups) {
    throw_missing_object();
  }
  return outcome;
}

void Pushdown::learn(Mode mode, const Outcome& outcome) {
  if (outcome.requests == 0 || mode != mode_) return;
  request_bytes_ = 2 * outcome.reply_bytes / outcome.requests + 1;
  // Each request should use about half of what it may.
  const std::uint64_t call_bytes =
      replies_ == Replies::kHeld ? reply_bytes_ : kRequestsACall * agents::kPageResultBytes;
  const std::uint64_t affordable =
      outcome.objects_read * call_bytes / (2 * outcome.reply_bytes + 1);
  // Held replies are wasted if their reader stops early.
  const std::uint64_t growth = replies_ == Replies::kHeld ? 4 : 64;
  call_parts_ = std::clamp(std::min(affordable, call_parts() * growth), kLeastParts,
                           most_call_parts(reply_bytes_));
  if (job_.resources.placement != Placement::kAuto) return;

  if (mode == Mode::kCopyColumns) {
    if (outcome.reply_bytes * 4 >= outcome.bytes_read * 3) move_on(Mode::kFetch);
    return;
  }
  // The next mode would move about this share of each object. What is declined is fetched whole.
  const double share = columns_.empty() ? 1 : 1.0 * columns_.size() / job_.source.schema.size();
  const auto declined_bytes = static_cast<double>(outcome.declined * kMaxChunkBytes);
  if (2 * static_cast<double>(outcome.reply_bytes) + declined_bytes >
      share * static_cast<double>(outcome.bytes_read)) {
    move_on(columns_.empty() ? Mode::kFetch : Mode::kCopyColumns);
  }
}

void Pushdown::move_on(Mode next) {
  for (Mode now = mode_; now < next;) {
    if (!mode_.compare_exchange_weak(now, next)) continue;
    call_parts_ = kFirstCallParts;
    request_bytes_ = agents::kPageResultBytes / 2;
    return;
  }
}

void Pushdown::run_on_map(VisitPiece on_piece) const {
  std::shared_ptr<const runtime::WholeRead> read = job_.source.read_of_join.lock();
  if (!read) read = std::make_shared<runtime::WholeRead>(unwrap(job_.source.space));
  if (!is_worthwhile()) return run_locally([&](VisitObject feed) { read->scan(feed); }, on_piece);
  const auto replied = [&](std::string_view bytes) {
    job_.resources.stop.check();
    agents::Partial partial = decode_partial(bytes);
    for (agents::Piece& piece : partial.pieces) on_piece(piece);
    if (partial.declined.empty()) return;
    const auto feed_declined = [&](VisitObject feed) {
      for (const std::string& key : partial.declined) read->read(key, feed);
    };
    run_locally(feed_declined, on_piece);
  };
  const Resources& resources = job_.resources;
  runtime::run_agent(
      *read, agents::kQueryAgent, protocol::encode(job_.plan), agents::start_query_agent, replied,
      {resources.memory_bytes, [&](std::size_t bytes) { resources.memory->expect(bytes); }});
}

void Pushdown::run_locally(FunctionRef<void(VisitObject)> feed_all, VisitPiece on_piece) const {
  std::unique_ptr<Agent> agent = agents::start_local_query(job_.plan);
  const auto finish = [&] {
    for (agents::Piece& piece : decode_partial(agent->finish()).pieces) on_piece(piece);
  };
  feed_all([&](std::string_view key, std::string_view value) {
    job_.resources.stop.check();
    agent->feed(key, value);
    if (agent->result_bytes() < agents::kPageResultBytes) return;
    finish();
    agent = agents::start_local_query(job_.plan);
  });
  finish();
}

}  // namespace farheap::frame
