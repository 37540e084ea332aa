// The thread-safe face of a session: each call crosses to the loop's thread, where the core runs.
#include "client/heap_session.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.hpp"
#include "base/random_id.hpp"
#include "client/pool_access.hpp"
#include "client/session_driver.hpp"
#include "client/site.hpp"
#include "farheap/errors.hpp"
#include "protocol/owner_label.hpp"

namespace farheap::client {
namespace {

using protocol::ContainerId;
using protocol::ServerId;
using protocol::ShardIndex;

class PostingSession final : public HeapSession {
 public:
  explicit PostingSession(std::shared_ptr<SessionDriver> driver)
      : driver_(std::move(driver)),
        purse_(driver_->core().purse()),
        heap_(driver_->core().record().heap),
        shard_count_(static_cast<std::uint32_t>(driver_->core().record().shards.size())),
        succession_(Succession::in(driver_->core().record())),
        version_(driver_->core().version()),
        was_handed_over_(driver_->core().was_handed_over()) {}
  PostingSession(const PostingSession&) = delete;
  PostingSession& operator=(const PostingSession&) = delete;
  ~PostingSession() override {
    if (!driver_->ended()) end(false, [](const std::exception_ptr&) {});
  }

  protocol::HeapId heap_id() const override { return heap_; }
  std::uint32_t shard_count() const override { return shard_count_; }
  Succession succession() const override { return succession_; }
  bool was_handed_over() const override { return was_handed_over_; }
  std::uint64_t version() const override { return version_; }
  std::uint64_t record_epoch() const override { return driver_->core().record_epoch(); }
  bool is_leaderless() const override { return driver_->core().is_leaderless(); }

  bool try_charge(ShardIndex shard, std::uint64_t bytes) override {
    return purse_.try_spend(shard, bytes);
  }
  void refund(ShardIndex shard, std::uint64_t bytes) override { purse_.add(shard, bytes); }
  void settle(std::vector<std::uint64_t> bytes) override {
    call(&SessionCore::settle, std::move(bytes));
  }
  void charge(ShardIndex shard, std::uint64_t bytes, Done done, ChargeName name) override {
    call(&SessionCore::charge, shard, bytes, std::move(done), name);
  }
  void hurry(ChargeName name) override { call(&SessionCore::hurry, name); }
  void withdraw(ChargeName name) override { call(&SessionCore::withdraw, name); }
  void expect_journal(JournalFootprint journal) override {
    call(&SessionCore::expect_journal, journal);
  }
  void pledge(std::vector<std::uint64_t> bytes, Done heard) override {
    call(&SessionCore::pledge, std::move(bytes), std::move(heard));
  }
  void cover(bool may_wait, Reply<bool> reply) override {
    call(&SessionCore::cover, may_wait, std::move(reply));
  }
  void end_cover() override { call(&SessionCore::end_cover); }
  void return_unused_credit(Done heard) override {
    call(&SessionCore::return_unused_credit, std::move(heard));
  }

  void write(WriteBatch batch, Done saved) override {
    // A posted task has to be copyable.
    driver_->post([batch = std::make_shared<WriteBatch>(std::move(batch)),
                   saved = std::move(saved)](SessionCore& core) mutable {
      core.write(std::move(*batch), std::move(saved));
    });
  }

  void drop(ContainerId container, Done saved, bool counts_losses) override {
    call(&SessionCore::drop, container, std::move(saved), counts_losses);
  }

  void read(ContainerId container, std::string key, std::size_t expected_bytes,
            Reply<std::optional<std::string_view>> reply) override {
    driver_->post_direct(
        [=, key = std::move(key), reply = std::move(reply)](SessionCore& core) mutable {
          core.read(container, std::move(key), std::move(reply), expected_bytes);
        });
  }
  void report_corrupt(ServerId server, ContainerId container, std::string key) override {
    call(&SessionCore::report_corrupt, server, container, std::move(key));
  }
  void report_silent(ServerId server) override { call(&SessionCore::report_silent, server); }

  void report_bad_path(ServerId server, bool only_large) override {
    call(&SessionCore::report_bad_path, server, only_large);
  }

  void scan(ScanRequest request, Reply<ScanPage> reply) override {
    FARHEAP_CHECK(request.shard < shard_count_);
    if (request.shard + 1 == shard_count_ && has_gaps(request.container)) {
      if (request.from_hash == kPastLastPage) return fail_for_gaps(std::move(reply));
      reply = [reply = std::move(reply)](std::exception_ptr error, ScanPage page) {
        if (!error) page.next_hash = page.next_hash.value_or(kPastLastPage);
        reply(std::move(error), std::move(page));
      };
    }
    call(&SessionCore::scan, request, std::move(reply));
  }
  void count(ContainerId container, Reply<std::uint64_t> reply) override {
    if (has_gaps(container)) return fail_for_gaps(std::move(reply));
    call(&SessionCore::count, container, std::move(reply));
  }
  void call_agent(AgentRequest request, Reply<AgentPage> reply) override {
    FARHEAP_CHECK(request.shard < shard_count_);
    if (has_gaps(request.container, request.keys)) return fail_for_gaps(std::move(reply));
    call(&SessionCore::call_agent, std::move(request), std::move(reply));
  }
  void expect_gaps(HasGaps has_gaps, std::exception_ptr loss) override {
    has_gaps_ = std::move(has_gaps);
    loss_ = std::move(loss);
  }

  void on_fenced(Done fenced) override { call(&SessionCore::on_fenced, std::move(fenced)); }
  void on_recall(std::function<void()> recalled) override {
    call(&SessionCore::on_recall, std::move(recalled));
  }
  void on_handover_request(std::function<void()> asked) override {
    call(&SessionCore::on_handover_request, std::move(asked));
  }
  void repeat(Duration interval, std::function<void()> action) override {
    call(&SessionCore::repeat, interval, std::move(action));
  }

  SessionStats stats() const override { return driver_->stats(); }

  void close(Done done) override { end(false, std::move(done)); }
  void destroy(Done done) override { end(true, std::move(done)); }
  void drop_and_close(std::vector<ContainerId> containers, Done done) override {
    call(&SessionCore::drop_and_close, std::move(containers), std::move(done));
  }
  void publish(std::vector<ContainerId> garbage, protocol::Publication publication,
               Reply<std::uint64_t> reply) override {
    call(&SessionCore::publish, std::move(garbage), std::move(publication), std::move(reply));
  }
  void let_go(std::exception_ptr reason, Done done) override {
    end(false, std::move(done), std::move(reason));
  }

 private:
  static constexpr std::uint64_t kPastLastPage = UINT64_MAX;

  bool has_gaps(ContainerId container, std::span<const std::string> keys = {}) const {
    return has_gaps_ && has_gaps_(container, keys);
  }
  template <class Result>
  void fail_for_gaps(Reply<Result> reply) {
    driver_->post([reply = std::move(reply), loss = loss_](SessionCore&) { reply(loss, {}); });
  }

  template <class Method, class... Argument>
  void call(Method method, Argument... arguments) {
    driver_->post([method, ... arguments = std::move(arguments)](SessionCore& core) mutable {
      (core.*method)(std::move(arguments)...);
    });
  }

  void end(bool destroy, Done done, std::exception_ptr reason = nullptr) {
    call(&SessionCore::close, destroy, std::move(done), std::move(reason));
  }

  std::shared_ptr<SessionDriver> driver_;
  Purse& purse_;
  protocol::HeapId heap_;
  std::uint32_t shard_count_;
  Succession succession_;
  std::uint64_t version_;
  bool was_handed_over_;
  HasGaps has_gaps_;
  std::exception_ptr loss_;
};

std::string owner_label() {
  std::array<char, 256> host{};
  ::gethostname(host.data(), host.size() - 1);
  return std::string(host.data()) + ":" + std::to_string(::getpid());
}

bool has_ended_here(std::string_view site, std::uint64_t token) {
  return Site::here().has_seen_end(Site::parse(site), token);
}

CoreOptions to_core_options(const SessionOptions& options, std::uint64_t token, const Site& site) {
  check_heap_name(options.heap_name);
  return {.coordinators = coordinators_in(options.pool),
          .open = {.name = options.heap_name,
                   .create = options.create,
                   .take_over = options.take_over,
                   .token = token,
                   .label = owner_label(),
                   .site = site.text(),
                   .is_keeper = options.is_keeper,
                   .read_width = options.read_width},
          .timeout = options.timeout,
          .manner = {options.wait_for_owner, options.ask_for_handover,
                     options.replace_silent_owner_after, has_ended_here},
          .hands_over = options.is_keeper,
          .reads_other_than = options.reads_other_than};
}

}  // namespace

Succession Succession::in(const protocol::HeapRecord& record) {
  protocol::Epoch last_move = 0;
  for (const protocol::Shard& shard : record.shards) last_move = std::max(last_move, shard.epoch);
  return {record.owner_epoch, protocol::kept_since(record), last_move};
}

void HeapSession::open(transport::EventLoop& loop, SessionOptions options,
                       const Reply<std::shared_ptr<HeapSession>>& opened) {
  try {
    const std::uint64_t token = random_id();
    Presence presence(token);
    CoreOptions core = to_core_options(options, token, presence.site());
    auto driver =
        std::make_shared<SessionDriver>(loop, load_credentials(options.key_file),
                                        std::move(presence), std::move(options.on_routes));
    loop.post([driver, core = std::move(core), opened]() mutable {
      driver->start(std::move(core), [driver, opened](const std::exception_ptr& error) {
        opened(error, error ? nullptr : std::make_shared<PostingSession>(driver));
      });
    });
  } catch (const Error&) {
    loop.post([opened, error = std::current_exception()] { opened(error, nullptr); });
  }
}

}  // namespace farheap::client
