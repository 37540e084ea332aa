#include "runtime/agent_calls.hpp"

#include <algorithm>
#include <deque>
#include <utility>
#include <vector>

#include "runtime/heap/open_heap.hpp"
#include "runtime/tasks/pending.hpp"

namespace farheap::runtime {
namespace {

/// A request costs a server about as much as ten objects do.
constexpr std::size_t kKeysPerCall = 512;
constexpr std::size_t kFirstKeysPerCall = 32;

class AgentCalls {
 public:
  AgentCalls(Space& space, std::string_view agent, std::string_view arguments,
             FunctionRef<void(std::string_view)> on_partial, std::size_t in_flight)
      : space_(space),
        agent_(agent),
        arguments_(arguments),
        on_partial_(on_partial),
        in_flight_(in_flight) {}

  void start(protocol::ShardIndex shard, std::vector<std::string> keys) {
    while (calls_.size() >= in_flight_) finish_one();
    send(shard, std::move(keys), 0);
  }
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
  Space& space = handle.internal();
  AgentCalls calls(space, agent, arguments, on_partial, in_flight);
  std::vector<std::vector<std::string>> remote(space.heap().shard_count());
  const bool is_large = keys.size() > 4 * kFirstKeysPerCall * remote.size();
  std::size_t started = 0;
  const auto add_remote = [&](const std::string& key) {
    const protocol::ShardIndex shard = space.heap().shard_of(space.hash(key));
    remote[shard].push_back(key);
    // The first requests are small, so that the servers need not wait for all the look-ups.
    const std::size_t enough =
        started < in_flight / 2 && is_large ? kFirstKeysPerCall : kKeysPerCall;
    if (remote[shard].size() < enough) return;
    calls.start(shard, std::exchange(remote[shard], {}));
    ++started;
  };
  const std::size_t first_shard = keys.empty() ? 0 : space.heap().shard_of(space.hash(keys[0]));
  const auto start_the_rest = [&] {
    // Threads that all began with one shard would queue at the same two servers.
    for (std::size_t i = 0; i < remote.size(); ++i) {
      const auto shard = static_cast<protocol::ShardIndex>((first_shard + i) % remote.size());
      if (!remote[shard].empty()) calls.start(shard, std::exchange(remote[shard], {}));
    }
  };

  // The servers start first, and work while the resident objects are done here.
  std::vector<const std::string*> resident;
  for (const std::string& key : keys)
    space.is_local(key) ? resident.push_back(&key) : add_remote(key);
  start_the_rest();
  for (const std::string* key : resident) {
    const std::optional<ReadPin> pin = space.read_if_resident(*key);
    if (!pin) add_remote(*key);
    if (pin && *pin) on_resident(*key, pin->bytes());
  }
  start_the_rest();
  calls.finish();
}

void run_agent(const ObjectSpace& handle, std::string_view agent, std::string_view arguments,
               FunctionRef<void(std::string_view)> on_partial) {
  Space& space = handle.internal();
  space.save_all();
  AgentCalls calls(space, agent, arguments, on_partial, kMaxAgentRequests);
  for (protocol::ShardIndex shard = 0; shard < space.heap().shard_count(); ++shard) {
    calls.start(shard, {});
  }
  calls.finish();
}

}  // namespace farheap::runtime
