#include "runtime/catalog/agent_calls.hpp"

#include <algorithm>
#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "agents/registry.hpp"
#include "base/pause_point.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/whole_reads.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/pending.hpp"
#include "runtime/interface/traces.hpp"

namespace farheap::runtime {
namespace {

/// A request costs a server about as much as ten objects do.
constexpr std::size_t kKeysPerCall = 512;

/// A reply is copied once, out of its frame.
constexpr std::size_t kReplyCopies = 2;
constexpr std::size_t kMaxAgentNameBytes = std::size_t{64} << 10;

using KeyList = std::vector<const std::string*>;
using OnResult = FunctionRef<void(std::string_view)>;

protocol::ShardIndex shard_of(Space& space, std::string_view key) {
  return space.heap().shard_of(space.hash(key));
}

Space& once_cleared(const ObjectSpace& handle) {
  Space& space = unwrap(handle);
  space.check_open();
  space.heap().catalog().unfinished_clears().await(space);
  return space;
}

/// An agent in this process, whose results come in pages as a server's do.
class LocalAgent {
 public:
  LocalAgent(AgentFactory factory, std::string_view arguments, OnResult on_partial)
      : factory_(factory), arguments_(arguments), on_partial_(on_partial) {}

  void feed(std::string_view key, std::string_view value) {
    if (!agent_) agent_ = factory_(arguments_);
    if (!agent_) throw InvalidArgument("the agent refused its arguments");
    agent_->feed(key, value);
  }
  /// These run the caller's code, so nothing may be pinned.
  void finish_if_full() {
    if (agent_ && agent_->result_bytes() >= agents::kPageResultBytes) finish();
  }
  void finish() {
    if (agent_) on_partial_(std::exchange(agent_, nullptr)->finish());
  }

 private:
  AgentFactory factory_;
  std::string_view arguments_;
  OnResult on_partial_;
  std::unique_ptr<Agent> agent_;
};

/// What this process does with the objects that no server takes.
struct LocalWork {
  FunctionRef<void(std::string_view key, std::string_view value)> feed;
  /// Runs after each, once it is unpinned.
  FunctionRef<void()> then;
};

void run_with(AgentFactory factory, std::string_view arguments, OnResult on_partial,
              FunctionRef<void(const LocalWork&)> run) {
  LocalAgent agent(factory, arguments, on_partial);
  run({[&](std::string_view key, std::string_view value) { agent.feed(key, value); },
       [&] { agent.finish_if_full(); }});
  agent.finish();
}

class AgentCalls {
 public:
  AgentCalls(Space& space, std::string_view agent, std::string_view arguments, OnResult on_partial,
             const LocalWork* local, std::size_t in_flight)
      : space_(space),
        agent_(agent),
        arguments_(arguments),
        on_partial_(on_partial),
        local_(local),
        in_flight_(in_flight) {
    agents::check_arguments(arguments);
    if (agent.size() > kMaxAgentNameBytes) throw InvalidArgument("an agent's name is too long");
    // An agent could hand the program a pointer that the pass has not seen.
    space.heap().catalog().collector().stop_pass();
  }

  AgentCalls(const AgentCalls&) = delete;
  AgentCalls& operator=(const AgentCalls&) = delete;
  ~AgentCalls() { *abandoned_ = true; }

  /// From now on results come in pages, and as many are asked for at once as have proved to fit.
  void pace_by(ReplyMemory memory) { memory_.emplace(memory); }

  void start(protocol::ShardIndex shard, std::vector<std::string> keys) {
    while (is_full()) finish_one();
    send({.shard = shard, .keys = std::move(keys)});
  }
  void start_all(protocol::ShardIndex shard, std::span<const std::string> keys) {
    for (std::size_t done = 0; done < keys.size(); done += kKeysPerCall) {
      const auto some = keys.subspan(done, std::min(kKeysPerCall, keys.size() - done));
      start(shard, {some.begin(), some.end()});
    }
  }
  void start_every_shard(const WholeRead& read) {
    whole_ = &read;
    for (protocol::ShardIndex shard = 0; shard < space_.heap().shard_count(); ++shard)
      start(shard, {});
  }
  bool is_full() const { return calls_.size() + waiting_.size() >= in_flight_; }
  void finish() {
    while (!calls_.empty()) finish_one();
  }

 private:
  struct Work {
    protocol::ShardIndex shard = 0;
    std::vector<std::string> keys;  // With none, it is the shard from `from_hash` on.
    std::uint64_t from_hash = 0;
    bool was_handed_back = false;
  };
  struct Call {
    Work work;
    Pending<client::AgentPage> page;
  };

  // A server would skip a key that an imported heap has lost. A read knows whether it is there.
  bool must_run_here(const Work& work) const {
    const InheritedLosses& losses = space_.heap().catalog().inherited_losses();
    const auto may_be_lost = [&](const std::string& key) {
      return losses.affect(space_.id(), key, /*is_mirrored=*/false);
    };
    return local_ != nullptr && !work.was_handed_back && losses.affect(space_.id()) &&
           std::ranges::any_of(work.keys, may_be_lost);
  }

  void send(Work work) {
    const Call& call = calls_.emplace_back(Call{std::move(work)});
    if (must_run_here(call.work)) return call.page.callback()(nullptr, {.handed_back = true});
    const bool pages_keys = memory_ && !call.work.keys.empty();
    space_.heap().session().call_agent(
        {.container = space_.id(),
         .shard = call.work.shard,
         .agent = std::string(agent_),
         .arguments = std::string(arguments_),
         .keys = call.work.keys,
         .from_hash = pages_keys ? agents::kPageResultBytes : call.work.from_hash,
         .may_hand_back = local_ != nullptr && !call.work.was_handed_back,
         .was_handed_back = call.work.was_handed_back,
         .abandoned = abandoned_},
        call.page.callback());
  }

  void finish_one() {
    Call call = std::move(calls_.front());
    calls_.pop_front();
    const client::AgentPage page = [&] {
      const TracedWait traced(space_, 1);
      return call.page.take();
    }();
    pause_point("agent.took_page");
    check_not_removed(space_);  // To a server, a removed container is an empty one.
    const OldValues::Page hashes{call.work.shard, call.work.from_hash, page.next_hash};
    const bool is_done_here =
        page.handed_back || (whole_ != nullptr && whole_->old_values().has_any(hashes));
    if (is_done_here) {
      call.work.keys.empty() ? scan_here(call.work) : read_here(call.work);
    } else {
      learn(page.result.size());
      if (page.next_hash) waiting_.push_back(rest_of(std::move(call.work), *page.next_hash));
    }
    for (; !waiting_.empty() && calls_.size() < in_flight_; waiting_.pop_front()) {
      send(std::move(waiting_.front()));
    }
    if (is_done_here) return;
    on_partial_(page.result);
    if (whole_ != nullptr) whole_->old_values().pass(hashes);
  }

  static Work rest_of(Work work, std::uint64_t cursor) {
    if (work.keys.empty()) {
      work.from_hash = cursor;
    } else if (cursor == 0 || cursor >= work.keys.size()) {
      throw InvalidArgument("a server's agent gave a malformed result; check its version");
    } else {
      work.keys.erase(work.keys.begin(), work.keys.begin() + static_cast<std::ptrdiff_t>(cursor));
    }
    return work;
  }

  void learn(std::size_t result_bytes) {
    if (!memory_) return;
    largest_bytes_ = std::max(largest_bytes_, kReplyCopies * result_bytes);
    const std::size_t fitting =
        memory_->limit_bytes / std::max(largest_bytes_, agents::kPageResultBytes);
    in_flight_ = std::clamp<std::size_t>(std::min(2 * in_flight_, fitting), 1, kMaxAgentRequests);
    memory_->expect(in_flight_ * largest_bytes_);
  }

  void read_here(const Work& work) {
    Work too_large{.shard = work.shard, .was_handed_back = true};
    for (const std::string& key : work.keys) {
      ReadPin pin;
      try {
        pin = space_.read(key, Access::kOnce);
      } catch (const BudgetExceeded&) {
        too_large.keys.push_back(key);
      }
      if (!pin) continue;
      local_->feed(key, pin.bytes());
      pin.reset();
      local_->then();
    }
    if (!too_large.keys.empty()) waiting_.push_back(std::move(too_large));
  }

  void scan_here(const Work& work) {
    if (local_ == nullptr) {
      throw UsageError(
          "a group has changed this container during call_agent(), which would see only a part of "
          "it; call again, or keep the two apart with a lock");
    }
    whole_->scan_shard(work.shard, work.from_hash,
                       [this](std::string_view key, std::string_view value) {
                         local_->feed(key, value);
                         local_->then();
                       });
  }

  Space& space_;
  std::string_view agent_;
  std::string_view arguments_;
  OnResult on_partial_;
  const LocalWork* local_;            // Null if only servers have the agent.
  const WholeRead* whole_ = nullptr;  // Null if it runs over given keys.
  std::size_t in_flight_;
  std::optional<ReplyMemory> memory_;
  std::size_t largest_bytes_ = 0;
  std::shared_ptr<std::atomic<bool>> abandoned_ = std::make_shared<std::atomic<bool>>(false);
  std::deque<Call> calls_;
  std::deque<Work> waiting_;  // Later pages, for which there is no room yet.
};

/// No object has a key that is too long, so those are left out.
std::vector<KeyList> by_shard(Space& space, std::span<const std::string> keys) {
  std::vector<KeyList> shards(space.heap().shard_count());
  for (const std::string& key : keys) {
    if (key.size() <= protocol::kMaxKeyBytes) shards[shard_of(space, key)].push_back(&key);
  }
  return shards;
}

void drop_repeats(KeyList& keys) {
  const auto text = [](const std::string* key) { return std::string_view(*key); };
  std::ranges::sort(keys, {}, text);
  keys.erase(std::ranges::unique(keys, {}, text).begin(), keys.end());
}

/// Threads that all began with one shard would queue at the same two servers.
std::size_t first_shard_of(Space& space, std::span<const std::string> keys) {
  return keys.empty() ? 0 : shard_of(space, keys.front());
}

void run_on_keys(Space& space, const std::vector<KeyList>& shards, std::size_t first_shard,
                 const LocalWork& local, AgentCalls& calls) {
  KeyList resident;
  const auto visit_resident = [&] {
    std::map<protocol::ShardIndex, std::vector<std::string>> evicted;
    std::ranges::sort(resident);
    for (const std::string* key : std::exchange(resident, {})) {
      std::optional<ReadPin> pin = space.read_if_resident(*key);
      if (!pin) evicted[shard_of(space, *key)].push_back(*key);
      if (!pin || !*pin) continue;
      local.feed(*key, pin->bytes());
      pin.reset();
      local.then();
    }
    for (const auto& [shard, remote] : evicted) calls.start_all(shard, remote);
  };
  for (std::size_t i = 0; i < shards.size(); ++i) {
    // Asking whether a key is resident is slow, so each shard's request goes as soon as it can.
    const auto shard = static_cast<protocol::ShardIndex>((first_shard + i) % shards.size());
    std::vector<std::string> remote;
    for (const std::string* key : shards[shard]) {
      space.is_local(*key) ? resident.push_back(key) : remote.push_back(*key);
    }
    calls.start_all(shard, remote);
    // The servers start first, and work while the resident objects are done here.
    if (calls.is_full()) visit_resident();
  }
  visit_resident();
  calls.finish();
}

}  // namespace

void run_agent(const ObjectSpace& handle, std::string_view agent, std::string_view arguments,
               std::span<const std::string> keys,
               FunctionRef<void(std::string_view, std::string_view)> on_resident,
               OnResult on_partial, std::size_t in_flight) {
  Space& space = unwrap(handle);
  const auto nothing = [] {};
  const LocalWork work{on_resident, nothing};
  AgentCalls calls(space, agent, arguments, on_partial, &work, in_flight);
  run_on_keys(space, by_shard(space, keys), first_shard_of(space, keys), work, calls);
}

void run_agent(const ObjectSpace& handle, std::string_view agent, std::string_view arguments,
               std::span<const std::string> keys, AgentFactory local, OnResult on_partial,
               ReplyMemory memory) {
  Space& space = once_cleared(handle);
  std::vector<KeyList> shards = by_shard(space, keys);
  std::ranges::for_each(shards, drop_repeats);
  run_with(local, arguments, on_partial, [&](const LocalWork& work) {
    AgentCalls calls(space, agent, arguments, on_partial, &work, 1);
    calls.pace_by(memory);
    run_on_keys(space, shards, first_shard_of(space, keys), work, calls);
  });
}

void run_agent(const WholeRead& read, std::string_view agent, std::string_view arguments,
               AgentFactory local, OnResult on_partial, ReplyMemory memory) {
  Space& space = read.space();
  const auto if_whole = [&](std::string_view result) {
    read.check();
    on_partial(result);
  };
  run_with(local, arguments, if_whole, [&](const LocalWork& work) {
    AgentCalls calls(space, agent, arguments, if_whole, local != nullptr ? &work : nullptr, 1);
    calls.pace_by(memory);
    calls.start_every_shard(read);
    calls.finish();
  });
  read.check();
}

}  // namespace farheap::runtime
