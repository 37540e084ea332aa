// A leading coordinator with three servers, sent anything at all by two tenants and an operator.
#include "arbitrary.hpp"
#include "base/units.hpp"
#include "coordinator/coordinator.hpp"
#include "support/memory_store.hpp"

namespace farheap {
namespace {

using coordinator::LinkId;

constexpr LinkId kServers = 3;
constexpr std::array kCallers = {"blue", "green", ""};
constexpr std::array kCommands = {"status",        "heap.list",   "heap.show",
                                  "heap.remove",   "heap.digest", "server.drain",
                                  "server.forget", "tenant.list", "tenant.quota"};

class Pool {
 public:
  Pool() {
    for (LinkId link = 1; link <= kServers; ++link) {
      machine_.link_opened(link, "");
      machine_.receive(link, protocol::Join{link, "host:" + std::to_string(link), "", kGiB, 1},
                       now_);
    }
    for (std::size_t i = 0; i < kCallers.size(); ++i) reconnect(i);
    for (int i = 0; i < 20; ++i) tick();
    FARHEAP_CHECK(machine_.status(now_).leading);
  }

  void tick() {
    now_ += coordinator::kTickInterval;
    for (LinkId link = 1; link <= kServers; ++link)
      machine_.receive(link, protocol::Heartbeat{}, now_);
    machine_.tick(now_);
    act();
  }

  void reconnect(std::size_t caller) {
    machine_.link_closed(links_.at(caller), now_);
    links_.at(caller) = ++last_link_;
    machine_.link_opened(last_link_, kCallers.at(caller));
  }

  void send(std::size_t caller, protocol::ControlMessage message) {
    // A heap's ID is random, so a small number stands for one that the pool has given out.
    std::visit(
        [&](auto& body) {
          if constexpr (requires { body.owner.heap; }) {
            if (body.owner.heap < heaps_.size()) body.owner.heap = heaps_[body.owner.heap];
          }
        },
        message);
    machine_.receive(links_.at(caller), std::move(message), now_);
    act();
  }

 private:
  void act() {
    for (bool busy = true; busy;) {
      const coordinator::Actions actions = machine_.take_actions();
      busy = actions.store.has_value();
      for (const auto& [link, joined] : actions.joins) machine_.server_dialled(joined, true, now_);
      if (actions.awaits_init) machine_.init_pool();
      for (const coordinator::Outgoing& outgoing : actions.sends) {
        check(outgoing);
        if (!std::holds_alternative<protocol::Roll>(outgoing.message)) continue;
        machine_.receive(outgoing.link, outgoing.message, now_);
        busy = true;
      }
      if (actions.store) machine_.store_answered(store_.apply(*actions.store), now_);
    }
  }

  /// A tenant is never sent another's record.
  void check(const coordinator::Outgoing& outgoing) {
    const protocol::HeapRecord* record = nullptr;
    if (const auto* update = std::get_if<protocol::RecordUpdate>(&outgoing.message))
      record = &update->record;
    if (const auto* reply = std::get_if<protocol::HeapReply>(&outgoing.message);
        reply != nullptr && reply->record) {
      record = &*reply->record;
      heaps_.push_back(record->heap);
    }
    for (std::size_t i = 0; i < kCallers.size(); ++i) {
      if (record != nullptr && outgoing.link == links_.at(i))
        FARHEAP_CHECK(record->tenant == kCallers.at(i));
    }
  }

  Instant now_ = Instant() + std::chrono::hours(1);
  coordinator::Coordinator machine_{{.shard_count = 4}, "fuzzed", 1, now_};
  testing::MemoryStore store_;
  std::array<LinkId, kCallers.size()> links_{};
  LinkId last_link_ = kServers;
  std::vector<protocol::HeapId> heaps_;
};

}  // namespace

void fuzz(std::string_view input) {
  Pool pool;
  Arbitrary arbitrary(input);
  for (int step = 0; step < 30 && !arbitrary.exhausted(); ++step) {
    const std::size_t action = arbitrary.below(8);
    if (action == 7) {
      pool.tick();
    } else if (action == 6) {
      pool.reconnect(arbitrary.below(kCallers.size()));
    } else if (action == 5) {
      pool.send(2, protocol::OperatorCall{kCommands.at(arbitrary.below(kCommands.size())),
                                          arbitrary.make<std::string>()});
    } else {
      pool.send(action % 2, arbitrary.make<protocol::ControlMessage>());
    }
  }
}

}  // namespace farheap
