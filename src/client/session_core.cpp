#include "client/session_core.hpp"

#include <algorithm>
#include <utility>

#include "farheap/errors.hpp"
#include "protocol/flash_mark.hpp"
#include "protocol/safety_rules.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;
using protocol::ContainerId;
using protocol::Verdict;

/// A close is only a courtesy: closed lifelines tell the pool the same.
constexpr Duration kClosePatience = 1s;
/// The next owner drops what is left.
constexpr Duration kLastDropsPatience = 3s;
/// A server calls an owner active for a second after each request.
constexpr Duration kShowLifeInterval = 400ms;

}  // namespace

SessionCore::SessionCore(SessionIo& io, CoreOptions options, Instant now, Done opened)
    : context_(io, options.timeout),
      coordinator_(context_, std::move(options.coordinators),
                   [this](const protocol::HeapRecord& record) { on_record(record); }),
      links_(context_, coordinator_),
      credit_(context_, links_, coordinator_, std::move(options.on_low_credit)),
      replicator_(context_, links_, credit_),
      leveller_(context_, links_, coordinator_, replicator_),
      save_notifier_(context_, links_, replicator_),
      requests_(context_, links_, replicator_),
      reader_(context_, links_, replicator_, requests_),
      stage_done_(std::move(opened)) {
  context_.now = now;
  context_.record.name = options.open.name;
  context_.hands_over = options.hands_over;
  context_.only_reads = options.reads_other_than.has_value();
  const auto decided = [this](const protocol::HeapReply& reply) { on_open_reply(reply); };
  if (options.reads_other_than) {
    lease_.emplace(context_, coordinator_,
                   protocol::OpenPublished{.name = options.open.name,
                                           .reader = {options.open.token, options.open.label},
                                           .other_than = *options.reads_other_than},
                   decided);
  } else {
    opening_.emplace(context_, coordinator_, std::move(options.open), options.manner, decided);
  }
}

void SessionCore::on_frame(LinkId link, std::string_view frame) {
  if (coordinator_.owns(link)) {
    coordinator_.on_frame(frame);
  } else if (!context_.failure && !lifelines_.on_frame(link, frame)) {
    links_.on_frame(link, frame);
    if (const auto handed = std::exchange(context_.handed_record, {})) on_record(*handed);
  }
}

void SessionCore::on_end(LinkId link, const LinkEnd& end) {
  if (coordinator_.owns(link)) {
    coordinator_.on_end(end);
  } else if (!context_.failure && !lifelines_.on_end(link, end)) {
    links_.on_end(link, end);
  }
}

void SessionCore::on_open_reply(const protocol::HeapReply& reply) {
  if (reply.verdict != Verdict::kOk) {
    context_.fail(error_in(reply));
  } else if (!reply.record || reply.record->shards.empty()) {
    context_.fence();
  } else {
    adopt(*reply.record);
  }
}

void SessionCore::on_record(const protocol::HeapRecord& record) {
  const protocol::HeapRecord& held = context_.record;
  if (context_.failure || held.heap == 0 || record.heap != held.heap ||
      protocol::lineage_of(record, held) != protocol::Lineage::kDescendant) {
    return;
  }
  // An etcd that has lost this open can give its epoch to another.
  if (record.removed || record.owner_epoch != held.owner_epoch ||
      record.owner_token != held.owner_token) {
    context_.fence();
  } else if (record.shards.size() == held.shards.size()) {
    adopt(record);
  }
}

void SessionCore::adopt(const protocol::HeapRecord& record) {
  if (lease_) return adopt_as_reader(record);
  context_.record = record;
  links_.follow_record();
  credit_.follow_record();
  replicator_.follow_record();
  save_notifier_.follow_record();
  idle_witness_.follow_record();
  leveller_.follow_record();
  // At once: the next acknowledgement may save a write that a former member lacks.
  publish_routes();
  context_.record_epoch = record.epoch;
}

void SessionCore::publish_routes() {
  context_.routes_changed = false;
  RouteTable routes{context_.record.heap, links_.ready_servers()};
  routes.shards.resize(context_.shard_count());
  for (protocol::ShardIndex index = 0; index < routes.shards.size(); ++index) {
    const protocol::Shard& shard = context_.record.shards[index];
    ShardRoute& route = routes.shards[index];
    const auto is_ready = [this](const protocol::Member& one) { return links_.ready(one.server); };
    route.can_save = shard.members.size() > 1 && std::ranges::all_of(shard.members, is_ready);
    if (shard.lost || !replicator_.stream(index).levelled()) continue;
    for (const protocol::ServerId server : protocol::readable_members(shard)) {
      const auto found = std::ranges::find(routes.servers, server, &RouteTable::Server::id);
      if (found == routes.servers.end() || route.count == route.servers.size()) continue;
      route.servers.at(route.count++) = static_cast<std::uint32_t>(found - routes.servers.begin());
    }
    route.second_may_be_on_flash =
        route.count == 2 &&
        protocol::has_flash_mark(routes.servers[route.servers[1]].channels.front().id);
    if (lease_ && lease_->prefers_second_copies() && may_ask_either(route))
      std::swap(route.servers[0], route.servers[1]);
  }
  context_.io.publish(routes);
}

Instant SessionCore::advance() {
  context_.wake = Instant::max();
  if (stage_ == Stage::kOpening || stage_ == Stage::kOpen) {
    if (!context_.failure) lease_ ? work_as_reader(*lease_) : work();
    if (after_last_drops_) check_last_drops();
  }
  if (stage_ == Stage::kClosing) {
    check_close();
  } else if (stage_ != Stage::kEnded) {
    if (context_.failure)
      end(stage_ == Stage::kOpening && opening_ ? opening_->explain(context_.failure)
                                                : context_.failure);
  }
  return ended() ? Instant::max() : context_.wake;
}

void SessionCore::work() {
  if (context_.record.heap != 0) {
    links_.connect();
    lifelines_.advance();
    leveller_.advance();
    dropper_.advance();
    replicator_.advance();
    upload_watch_.advance();
    save_notifier_.advance();
    idle_witness_.advance();
    credit_.advance(replicator_.idle());
    requests_.advance();
    const bool is_leaderless = coordinator_.out_of_touch();
    if (context_.is_leaderless != is_leaderless) context_.is_leaderless = is_leaderless;
    if (is_leaderless) show_life_to_servers();
    links_.watch();
    if (context_.routes_changed) publish_routes();
    run_due_callbacks();
  }
  opening_->advance();
  coordinator_.advance();
  if (stage_ == Stage::kOpening) check_open();
}

void SessionCore::run_due_callbacks() {
  if (std::exchange(context_.handover_requested, false) && handover_requested_)
    handover_requested_();
  if (!repeated_ || !context_.due(repeat_at_)) return;
  repeat_at_ = context_.now + repeat_interval_;
  context_.due(repeat_at_);
  repeated_();
}

void SessionCore::repeat(Duration interval, std::function<void()> action) {
  repeated_ = std::move(action);
  repeat_interval_ = interval;
  repeat_at_ = context_.now + interval;
}

// A leader that cannot ask the owner takes the servers' word for whether it lives.
void SessionCore::show_life_to_servers() {
  if (!context_.due(show_life_at_)) return;
  show_life_at_ = context_.now + kShowLifeInterval;
  context_.due(show_life_at_);
  for (const protocol::ServerAddress& named : context_.record.servers) links_.probe(named.server);
}

void SessionCore::check_open() {
  const protocol::HeapRecord& record = context_.record;
  bool ready = record.heap != 0 &&
               (!credit_.awaits_first_grant() || context_.has_passed(opening_->deadline()));
  for (protocol::ShardIndex index = 0; ready && index < record.shards.size(); ++index) {
    // A shard with no copy to read may stay so for good, and must not keep the rest closed.
    ready = replicator_.stream(index).flowing() || record.shards[index].lost ||
            protocol::readable_members(record.shards[index]).empty();
  }
  if (ready && lifelines_.are_settled()) {
    finish_opening();
  } else if (context_.has_passed(opening_->deadline())) {
    const std::string what = "cannot open heap '" + record.name + "'";
    context_.fail(record.heap != 0 && !ready ? links_.unavailable(what)
                                             : coordinator_.unavailable(what));
  }
}

void SessionCore::finish_opening() {
  stage_ = Stage::kOpen;
  context_.opening = false;
  std::exchange(stage_done_, nullptr)(nullptr);
}

void SessionCore::close(bool destroy, Done done, const std::exception_ptr& reason) {
  if (after_last_drops_) {
    publish_as_.reset();
    std::exchange(after_last_drops_, nullptr)(closed_error());
  }
  if (context_.failure) {
    if (stage_ == Stage::kOpen) end(context_.failure);
    done(destroy ? context_.failure : nullptr);
    return;
  }
  begin_closing(std::move(done), reason);
  ask_to_close(destroy);
}

void SessionCore::begin_closing(Done done, const std::exception_ptr& reason) {
  if (!lease_) {
    replicator_.send_watermarks();
    save_notifier_.close();
    credit_.return_all();
  }
  context_.fail(reason ? reason : closed_error());
  fail_requests();
  stage_ = Stage::kClosing;
  stage_done_ = std::move(done);
  coordinator_.forget_requests();
}

void SessionCore::ask_to_close(bool destroy) {
  destroying_ = destroy;
  close_deadline_ = destroy ? context_.deadline() : context_.deadline(kClosePatience);
  if (lease_)
    return lease_->end([this](const auto&) { end(destroying_ ? read_only_error() : nullptr); });
  coordinator_.insist(
      protocol::CloseHeap{.owner = coordinator_.ownership(), .destroy = destroy},
      [this](const protocol::HeapReply& reply) { end(destroying_ ? error_in(reply) : nullptr); });
}

std::exception_ptr SessionCore::closed_error() const {
  return make_error<UsageError>("heap '" + context_.record.name + "' has been closed");
}

void SessionCore::drop_and_close(const std::vector<ContainerId>& containers, Done done) {
  if (containers.empty() || context_.failure) return close(false, std::move(done));
  drop_before_closing(containers, std::move(done));
}

void SessionCore::drop_before_closing(const std::vector<ContainerId>& containers, Done done) {
  after_last_drops_ = std::move(done);
  requests_.fail_all(closed_error());  // No read may find a container emptied.
  close_deadline_ = context_.deadline(kLastDropsPatience);
  last_drops_left_ = containers.size();
  for (const ContainerId container : containers)
    dropper_.drop(container, [this](const auto&) { --last_drops_left_; }, /*counts_losses=*/false);
}

void SessionCore::check_last_drops() {
  if (publish_as_) return publish_when_saved();
  if (last_drops_left_ == 0 || context_.failure || context_.has_passed(close_deadline_))
    close(false, std::exchange(after_last_drops_, nullptr));
}

void SessionCore::check_close() {
  if (!context_.has_passed(close_deadline_)) {
    coordinator_.advance();
  } else if (publish_as_) {
    end(unanswered_publication());
  } else if (destroying_) {
    end(coordinator_.unavailable("cannot destroy heap '" + context_.record.name + "'"));
  } else {
    end(nullptr);
  }
}

void SessionCore::fail_requests() {
  requests_.fail_all(context_.failure);
  credit_.fail_all(context_.failure);
  dropper_.fail_all(context_.failure);
  replicator_.fail_all(context_.failure);
}

void SessionCore::on_fenced(Done fenced) {
  if (admit(fenced)) fenced_ = std::move(fenced);
}

void SessionCore::end(const std::exception_ptr& error) {
  // Nothing else ends a session that is open.
  if (stage_ == Stage::kOpen && fenced_) std::exchange(fenced_, nullptr)(error);
  stage_ = Stage::kEnded;
  links_.hang_up();
  lifelines_.hang_up();
  coordinator_.forget_requests();
  coordinator_.hang_up();
  if (context_.record.heap != 0) publish_routes();
  context_.io.release();
  fail_requests();
  if (stage_done_) std::exchange(stage_done_, nullptr)(error);
}

void SessionCore::charge(protocol::ShardIndex shard, std::uint64_t bytes, Done done,
                         ChargeName name) {
  if (admit_change(done)) credit_.charge(shard, bytes, std::move(done), name);
}

void SessionCore::pledge(const std::vector<std::uint64_t>& bytes, Done heard) {
  if (admit_change(heard)) credit_.pledge(bytes, std::move(heard));
}

void SessionCore::cover(bool may_wait, Reply<bool> reply) {
  if (admit_change(reply, false)) credit_.cover(may_wait, std::move(reply));
}

void SessionCore::return_unused_credit(Done heard) {
  if (lease_) return heard(nullptr);
  if (admit(heard)) credit_.return_unused(std::move(heard));
}

void SessionCore::settle(const std::vector<std::uint64_t>& bytes) {
  for (protocol::ShardIndex shard = 0; shard < bytes.size(); ++shard)
    credit_.settle(shard, bytes[shard]);
  credit_.forget_refusals();  // Deposits free room without lowering the bytes that servers hold.
}

void SessionCore::write(WriteBatch batch, Done saved) {
  if (admit_change(saved)) replicator_.write(std::move(batch), std::move(saved));
}

void SessionCore::drop(ContainerId container, Done saved, bool counts_losses) {
  if (admit_change(saved)) dropper_.drop(container, std::move(saved), counts_losses);
}

void SessionCore::read(ContainerId container, std::string key, StreamReader::ValueReply reply,
                       std::size_t expected_bytes) {
  if (admit(reply, std::nullopt))
    reader_.read(container, std::move(key), std::move(reply), expected_bytes);
}

void SessionCore::report_corrupt(protocol::ServerId server, ContainerId container,
                                 std::string key) {
  if (context_.failure) return;
  reader_.mend(server, container, std::move(key), context_.deadline(), [](const auto&) {});
}

void SessionCore::report_silent(protocol::ServerId server) {
  if (!context_.failure) links_.probe(server);
}

void SessionCore::report_bad_path(protocol::ServerId server, bool only_large) {
  if (!context_.failure) links_.note_bad_path(server, only_large);
}

void SessionCore::scan(const ScanRequest& request, const Reply<ScanPage>& reply) {
  if (admit(reply, ScanPage{})) reader_.scan(request, context_.deadline(), reply);
}

void SessionCore::count(ContainerId container, Reply<std::uint64_t> reply) {
  if (admit(reply, std::uint64_t{0})) reader_.count(container, std::move(reply));
}

void SessionCore::call_agent(AgentRequest request, const Reply<AgentPage>& reply) {
  if (!admit(reply, AgentPage{})) return;
  reader_.call_agent(std::make_shared<const AgentRequest>(std::move(request)), context_.deadline(),
                     reply);
}

}  // namespace farheap::client
