#include "containers/frame/pushdown.hpp"

#include <algorithm>

#include "agents/query_agent.hpp"
#include "agents/registry.hpp"
#include "base/pause_point.hpp"
#include "runtime/agent_calls.hpp"

namespace farheap::frame {
namespace {

/// Fewer objects than this arrive in one round trip anyway.
constexpr std::uint64_t kLeastParts = 8;
constexpr std::uint64_t kFirstCallParts = 512;
constexpr std::uint64_t kMaxCallParts = 8192;
/// A call is split among the shards, and each request has a cost of its own.
constexpr std::uint64_t kLeastClaimedCallParts = 2048;
/// A thread is not worth starting for less.
constexpr std::uint64_t kLeastThreadParts = 16;
constexpr std::uint64_t kFetchParts = 256;
/// A call becomes about this many requests, one for each shard.
constexpr std::size_t kRequestsACall = 64;

bool may_reduce(const Job& job) {
  const agents::Plan& plan = job.plan;
  return !plan.filters.empty() || plan.rows ||
         plan.outputs.size() * 2 <= job.source.schema.size() ||
         !std::holds_alternative<agents::Select>(plan.reduction);
}

agents::Partial decode_partial(std::string_view bytes) {
  pause_point("agent.replied");
  std::optional<agents::Partial> partial = protocol::decode<agents::Partial>(bytes);
  if (!partial)
    throw InvalidArgument("a server's agent gave a malformed result; check its version");
  return std::move(*partial);
}

}  // namespace

Pushdown::Pushdown(const Job& job, std::size_t reply_bytes)
    : job_(job), reply_bytes_(reply_bytes), call_parts_(kFirstCallParts) {
  // Rows are held until a call ends, and a top-k needs a threshold to send. But a group-by that
  // reduces too little is soon declined, at the same cost however large the call.
  if (std::holds_alternative<agents::GroupBy>(job.plan.reduction)) call_parts_ = kMaxCallParts;
  const bool promising = job.source.is_map() || (job.parts() >= kLeastParts && may_reduce(job));
  worthwhile_ = protocol::encode(job.plan).size() <= agents::kMaxArgumentBytes &&
                (job.resources.placement == Placement::kServers ||
                 (job.resources.placement == Placement::kAuto && promising));
}

std::vector<std::uint64_t> Pushdown::claim_parts() {
  const std::uint64_t total = job_.parts();
  const std::uint64_t fair = (total - std::min(total, claimed_.load())) / job_.resources.threads;
  const std::uint64_t count = is_worthwhile()
                                  ? std::min(call_parts(), std::max(fair, kLeastClaimedCallParts))
                                  : std::clamp(fair, kLeastThreadParts, kFetchParts);
  const std::uint64_t begin = std::min(total, claimed_.fetch_add(count));
  return job_.list_parts(begin, std::min(total, begin + count));
}

unsigned Pushdown::claimants() const {
  return static_cast<unsigned>(
      std::min<std::uint64_t>(job_.resources.threads, job_.parts() / kLeastThreadParts + 1));
}

std::vector<std::uint64_t> Pushdown::run(agents::Plan plan, std::span<const std::uint64_t> parts,
                                         VisitObject on_resident, VisitPiece on_piece) {
  const Extent& extent = job_.source.extent;
  std::vector<std::uint64_t> rest;
  std::vector<std::string> keys;
  for (const std::uint64_t part : parts) {
    part < extent.objects ? keys.push_back(extent.key(part)) : rest.push_back(part);
  }
  if (keys.empty()) return rest;

  std::uint64_t accounted = 0;
  std::uint64_t bytes_read = 0;
  std::uint64_t reply_bytes = 0;
  const auto resident = [&](std::string_view key, std::string_view value) {
    ++accounted;
    on_resident(key, value);
  };
  const auto replied = [&](std::string_view bytes) {
    agents::Partial partial = decode_partial(bytes);
    accounted += partial.objects_read + partial.declined.size();
    // What was declined will be fetched whole.
    bytes_read += partial.bytes_read + partial.declined.size() * kMaxChunkBytes;
    reply_bytes += bytes.size() + partial.declined.size() * kMaxChunkBytes;
    for (const std::string& key : partial.declined) rest.push_back(extent.object_of(key));
    for (agents::Piece& piece : partial.pieces) on_piece(piece);
  };
  // Rows are held until the call ends, but states are merged as they come.
  const bool held = std::holds_alternative<agents::Select>(plan.reduction);
  plan.max_result_bytes =
      std::max(reply_bytes_ / kRequestsACall, held ? kMaxChunkBytes : agents::kPageResultBytes);
  runtime::run_agent(job_.source.space, agents::kQueryAgent, protocol::encode(plan), keys, resident,
                     replied);
  if (accounted != keys.size() && job_.plan.layout.shape == agents::Shape::kRowGroups) {
    throw_missing_object();
  }
  learn(keys.size(), bytes_read, reply_bytes);
  std::ranges::sort(rest);
  return rest;
}

void Pushdown::learn(std::uint64_t parts, std::uint64_t bytes_read, std::uint64_t reply_bytes) {
  if (job_.resources.placement == Placement::kAuto && reply_bytes * 2 > bytes_read) {
    worthwhile_ = false;
  }
  const std::uint64_t affordable = parts * reply_bytes_ / (2 * reply_bytes + 1);
  call_parts_ = std::clamp(std::min(affordable, call_parts() * 4), kLeastParts, kMaxCallParts);
}

void Pushdown::run_on_map(VisitPiece on_piece) const {
  const ObjectSpace& space = job_.source.space;
  if (!is_worthwhile()) {
    const auto feed_all = [&](VisitObject feed) {
      for (ObjectScan scan = space.scan(); scan.next();) feed(scan.key(), scan.value());
    };
    return run_locally(feed_all, on_piece);
  }
  runtime::run_agent(space, agents::kQueryAgent, protocol::encode(job_.plan),
                     [&](std::string_view bytes) {
                       agents::Partial partial = decode_partial(bytes);
                       for (agents::Piece& piece : partial.pieces) on_piece(piece);
                       if (partial.declined.empty()) return;
                       const auto feed_declined = [&](VisitObject feed) {
                         for (const std::string& key : partial.declined) {
                           ReadPin pin = space.read(key, Access::kOnce);
                           if (!pin) continue;
                           const std::string value(pin.bytes());
                           pin.reset();  // The caller's code may run inside `feed`.
                           feed(key, value);
                         }
                       };
                       run_locally(feed_declined, on_piece);
                     });
}

void Pushdown::run_locally(FunctionRef<void(VisitObject)> feed_all, VisitPiece on_piece) const {
  std::unique_ptr<Agent> agent = agents::start_local_query(job_.plan);
  const auto finish = [&] {
    for (agents::Piece& piece : decode_partial(agent->finish()).pieces) on_piece(piece);
  };
  feed_all([&](std::string_view key, std::string_view value) {
    agent->feed(key, value);
    if (agent->result_bytes() < agents::kPageResultBytes) return;
    finish();
    agent = agents::start_local_query(job_.plan);
  });
  finish();
}

}  // namespace farheap::frame
