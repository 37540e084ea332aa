#include "runtime/heap/agent_calls.hpp"

#include <algorithm>
#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "runtime/heap/open_heap.hpp"
#include "runtime/tasks/pending.hpp"

namespace farheap::runtime {
namespace {

/// A request costs a server about as much as ten objects do.
constexpr std::size_t kKeysPerCall = 512;

using KeyList = std::vector<const std::string*>;

protocol::ShardIndex shard_of(Space& space, std::string_view key) {
  return space.heap().shard_of(space.hash(key));
}

class AgentCalls {
 public:
  AgentCalls(Space& space, std::string_view agent, std::string_view arguments,
             FunctionRef<void(std::string_view)> on_partial, std::size_t in_flight)
      : space_(space),
        agent_(agent),
        arguments_(arguments),
        on_partial_(on_partial),
        in_flight_(in_flight) {
    // An agent could hand the program a pointer that the pass has not seen.
    space.heap().catalog().collector().stop_pass();
  }

  void start(protocol::ShardIndex shard, std::vector<std::string> keys) {
    while (calls_.size() >= in_flight_) finish_one();
    send(shard, std::move(keys), 0);
  }
  void start_all(protocol::ShardIndex shard, std::span<const std::string> keys) {
    for (std::size_t done = 0; done < keys.size(); done += kKeysPerCall) {
      const auto some = keys.subspan(done, std::min(kKeysPerCall, keys.size() - done));
      start(shard, {some.begin(), some.end()});
    }
  }
  bool is_full() const { return calls_.size() >= in_flight_; }
  void finish() {
    while (!calls_.empty()) finish_one();
  }

 private:
  struct Call {
    protocol::ShardIndex shard;
    Pending<client::AgentPage> page;
  };

  void send(protocol::ShardIndex shard, std::vector<std::string> keys, std::uint64_t from_hash) {
    const Call& call = calls_.emplace_back(Call{shard});
    space_.heap().session().call_agent({.container = space_.id(),
                                        .shard = shard,
                                        .agent = std::string(agent_),
                                        .arguments = std::string(arguments_),
                                        .keys = std::move(keys),
                                        .from_hash = from_hash},
                                       call.page.callback());
  }
  void finish_one() {
    const Call call = std::move(calls_.front());
    calls_.pop_front();
    const client::AgentPage page = call.page.take();
    if (page.next_hash) send(call.shard, {}, *page.next_hash);
    on_partial_(page.result);
  }

  Space& space_;
  std::string_view agent_;
  std::string_view arguments_;
  FunctionRef<void(std::string_view)> on_partial_;
  std::size_t in_flight_;
  std::deque<Call> calls_;
};

}  // namespace

void run_agent(const ObjectSpace& handle, std::string_view agent, std::string_view arguments,
               std::span<const std::string> keys,
               FunctionRef<void(std::string_view, std::string_view)> on_resident,
               FunctionRef<void(std::string_view)> on_partial, std::size_t in_flight) {
  Space& space = unwrap(handle);
  AgentCalls calls(space, agent, arguments, on_partial, in_flight);
  std::vector<KeyList> shards(space.heap().shard_count());
  for (const std::string& key : keys) shards[shard_of(space, key)].push_back(&key);

  KeyList resident;
  const auto visit_resident = [&] {
    std::map<protocol::ShardIndex, std::vector<std::string>> evicted;
    std::ranges::sort(resident);
    for (const std::string* key : std::exchange(resident, {})) {
      const std::optional<ReadPin> pin = space.read_if_resident(*key);
      if (!pin) evicted[shard_of(space, *key)].push_back(*key);
      if (pin && *pin) on_resident(*key, pin->bytes());
    }
    for (const auto& [shard, remote] : evicted) calls.start_all(shard, remote);
  };
  // Threads that all began with one shard would queue at the same two servers.
  const std::size_t first_shard = keys.empty() ? 0 : shard_of(space, keys.front());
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

void run_agent(const ObjectSpace& handle, std::string_view agent, std::string_view arguments,
               FunctionRef<void(std::string_view)> on_partial) {
  Space& space = unwrap(handle);
  space.save_all();
  AgentCalls calls(space, agent, arguments, on_partial, kMaxAgentRequests);
  for (protocol::ShardIndex shard = 0; shard < space.heap().shard_count(); ++shard) {
    calls.start(shard, {});
  }
  calls.finish();
}

}  // namespace farheap::runtime
