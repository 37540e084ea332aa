#include "sim/nodes/server_node.hpp"

#include <algorithm>

#include "protocol/checksum.hpp"
#include "protocol/journal_footprint.hpp"
#include "protocol/owner_lifeline.hpp"
#include "server/disk/disk_probe.hpp"
#include "sim/nodes/names.hpp"

namespace farheap::sim {
namespace {

constexpr std::size_t kFlashBlockBytes = std::size_t{32} << 10;

const agents::Registry& built_in_agents() {
  static const agents::Registry kRegistry;
  return kRegistry;
}

std::unique_ptr<server::Archive> open_archive(SimulatedDisk* disk) {
  // So small that a few seconds of writes bring checkpoints.
  constexpr server::ArchiveOptions kOptions{.least_log_bytes = std::uint64_t{32} << 10};
  return disk != nullptr ? std::make_unique<server::Archive>(*disk, kOptions) : nullptr;
}

server::Archive* restore(server::Archive* archive, server::Holdings& holdings) {
  if (archive != nullptr) archive->restore(holdings);
  return archive;
}

}  // namespace

ServerNode::ServerNode(Network& network, std::string address, std::uint64_t capacity_bytes,
                       std::size_t page_bytes, const std::vector<std::string>& coordinators,
                       SimulatedDisk* disk, const std::string& rack,
                       const server::ScrubPace& scrub_pace, std::uint64_t flash_bytes,
                       std::size_t workers)
    : Process(network, std::move(address)),
      disk_(disk),
      rack_(rack.empty() ? this->address() : rack),
      archive_(open_archive(disk)),
      holdings_(archive_ ? archive_->self() : world().id(),
                {.capacity_bytes = capacity_bytes,
                 .lanes = workers,
                 .flash = open_flash(flash_bytes, capacity_bytes)},
                1 + world().now().time_since_epoch().count()),
      gate_(restore(archive_.get(), holdings_)),
      reporter_(holdings_),
      reads_(holdings_.counts(0)) {
  for (std::size_t index = 0; index < workers; ++index)
    workers_.push_back(std::make_unique<Worker>(*this, index, page_bytes, scrub_pace));
  world().trace("{} starts as {:x}", this->address(), id());
  if (disk != nullptr) {
    const auto delay = [this](const auto& below) {
      const std::optional<Duration> extra = disk_->extra_delay();
      const Duration most = below(200) == 0 && !extra ? 300ms : 2ms;
      const Duration drawn = Duration(below(most.count() + 1)) + extra.value_or(0ms);
      if (drawn > 2ms) world().note_slow_disk(drawn);
      return drawn;
    };
    disk->on_request = guarded([this, delay] {
      after(delay([&](std::uint64_t bound) { return world().below(bound); }),
            [this] { disk_->step(); });
    });
    disk->on_mark_request = guarded([this, delay] {
      after(delay([&](std::uint64_t bound) { return disk_->draw_for_mark(bound); }),
            [this] { disk_->step_mark(); });
    });
    if (const auto& kept = archive_->roll()) rolls_.offer(*kept);
    archive_->on_progress = [this] {
      gate_.release();
      work_soon();
    };
    work_soon();  // As a worker does. A disk that is full at the start needs ticks.
  }
  beat();
  for (const std::string& coordinator : coordinators) join(coordinator);
}

server::FlashOptions ServerNode::open_flash(std::uint64_t bytes, std::uint64_t memory_bytes) {
  if (bytes == 0) return {};
  flash_ = std::make_unique<server::MemoryFlash>(bytes);
  // The world's time stands still while a disk is loaded, so each look at the clock takes some.
  faulty_flash_ = std::make_unique<server::FaultyFlash>(
      *flash_, server::FaultyFlash::Faults{.percent = 5, .seed = world().id()},
      [this, looks = Duration{}]() mutable { return world().now() + (looks += 10us); });
  return {faulty_flash_.get(), memory_bytes, kFlashBlockBytes, world().id(), true};
}

std::uint64_t ServerNode::flash_bytes_in_use() {
  const server::FlashSpace* space = holdings_.store().flash();
  if (space == nullptr) return 0;
  const std::uint64_t bytes = space->bytes() - space->free_bytes();
  return bytes - std::min<std::uint64_t>(bytes, kFlashBlockBytes);  // One stays open.
}

void ServerNode::join(const std::string& coordinator) {
  const Socket link = network().dial(*this, coordinator);
  coordinator_links_[link] = coordinator;
  const protocol::Join join{id(), address(), rack_, holdings_.capacity_bytes(), 1};
  send_control(link, protocol::encode_control(join));
  if (const auto& roll = rolls_.held()) send_control(link, protocol::encode_control(*roll));
  send_control(link, protocol::encode_control(reporter_.full_heartbeat()));
}

void ServerNode::send_control(Socket link, std::string frame) {
  if (gate_.spares_nodes()) return network().send(link, std::move(frame));
  gate_.pass([this, link, frame = std::move(frame)]() mutable {
    if (coordinator_links_.contains(link)) network().send(link, std::move(frame));
  });
}

void ServerNode::fail_a_sync() {
  disk_->fail_next_sync();
  archive_->keep(roll());
  gate_.pass([] {});
  disk_->finish();
}

void ServerNode::beat() {
  if (stop_ && stop_->give_up_failed_disk()) {
    for (const auto& [link, address] : std::map(coordinator_links_)) {
      network().close(link);
      on_close(link);
    }
  }
  tell_coordinators(reporter_.heartbeat(world().now()));
  after(std::chrono::milliseconds(protocol::kHeartbeatIntervalMs), [this] { beat(); });
  const auto is_scrub_due = [this](const auto& worker) {
    return worker->replica.is_scrub_due(world().now());
  };
  if (std::ranges::any_of(workers_, is_scrub_due)) work_soon();
  if (!stop_) return;
  tell_coordinators(stop_->next_call());
  leave_if_allowed();
}

void ServerNode::ask_to_stop(std::function<void()> on_leave) {
  stop_.emplace(holdings_);
  on_leave_ = std::move(on_leave);
}

void ServerNode::leave_if_allowed() {
  if (!on_leave_ || !stop_->may_leave()) return;
  world().after(0us, std::exchange(on_leave_, {}));
}

void ServerNode::report_soon() {
  if (std::exchange(report_due_, true)) return;
  after(world().up_to(10ms), [this] {
    report_due_ = false;
    tell_coordinators(reporter_.heartbeat(world().now()));
  });
}

void ServerNode::tell_coordinators(const protocol::ControlMessage& message) {
  const std::string frame = protocol::encode_control(message);
  for (const auto& [link, address] : coordinator_links_) send_control(link, frame);
}

server::Replica& ServerNode::replica_of(Socket socket) {
  const auto found = workers_of_sockets_.find(socket);
  return found != workers_of_sockets_.end() ? found->second->replica : workers_.front()->replica;
}

void ServerNode::on_accept(Socket socket, const std::string& peer_address) {
  if (workers_.size() > 1) workers_of_sockets_[socket] = world().pick(workers_).get();
  replica_of(socket).on_accept(socket, {std::string(is_client(peer_address) ? kTenant : "")},
                               {.id = protocol::kLifelineSegmentBytes});
}

void ServerNode::on_frame(Socket socket, std::string_view frame) {
  server::Replica& replica = replica_of(socket);
  replica.tick(world().now());
  // A simulation's data is so small that hardly any reader would wait for flash.
  if (flash_ && world().one_in(4)) holdings_.store().lane(0).flash()->reader.forget();
  if (coordinator_links_.contains(socket)) {
    protocol::ControlMessage message = protocol::decode_control(frame).value();
    if (std::holds_alternative<protocol::RefuseServer>(message)) {
      network().close(socket);
      on_close(socket);
    } else if (const auto* roll = std::get_if<protocol::Roll>(&message)) {
      terms_[socket] = rolls_.offer(*roll);
      if (archive_) archive_->keep(this->roll());
      tell_coordinators(rolls_.held().value_or(*roll));
    } else if (const auto* reply = std::get_if<protocol::OperatorReply>(&message)) {
      if (rolls_.obeys(terms_[socket])) stop_->answered(*reply);
      leave_if_allowed();
    } else if (const auto* probe = std::get_if<protocol::DiskProbe>(&message)) {
      server::answer_probe(*probe, gate_, [this, socket](std::string answer) {
        if (coordinator_links_.contains(socket)) network().send(socket, std::move(answer));
      });
    } else if (rolls_.obeys(terms_[socket]) || !protocol::is_leaders_order(message)) {
      replica.on_control(message);
    }
  } else {
    replica.on_frame(socket, frame);
  }
  work_soon();
}

void ServerNode::on_close(Socket socket) {
  replica_of(socket).on_host_closed(socket);
  on_reset(socket);
}

void ServerNode::on_reset(Socket socket) {
  if (auto link = coordinator_links_.extract(socket)) {
    after(200ms, [this, coordinator = std::move(link.mapped())] { join(coordinator); });
    return;
  }
  channels_.erase(socket);
  replica_of(socket).tick(world().now());
  replica_of(socket).on_close(socket);
  work_soon();
}

// Any of them may hold up what another has retired.
void ServerNode::work_soon() {
  for (const auto& worker : workers_) worker->work_soon();
}

void ServerNode::send(server::ConnectionId connection, std::string frame) {
  if (gives_old_tails_ && channels_.contains(connection)) {
    auto reply = protocol::decode<protocol::DataReply>(frame);
    if (auto* tail = reply ? std::get_if<protocol::ObjectPage>(&reply->body) : nullptr) {
      tail->next_container = 0;
      frame = protocol::encode(*reply);
    }
  }
  if (alter_reply_ && !dialled_.contains(connection)) {
    protocol::DataReply reply = protocol::decode<protocol::DataReply>(frame).value();
    if (!alter_reply_(reply)) return;
    frame = protocol::encode(reply);
  }
  network().send(connection, std::move(frame));
}

ServerNode::Worker::Worker(ServerNode& node, std::size_t index, std::size_t page_bytes,
                           const server::ScrubPace& scrub_pace)
    : replica(node.holdings_, index, built_in_agents(), *this, page_bytes, scrub_pace),
      node_(node) {}

// Long requests run a few slices at a time, so that writes and records land in the middle of them.
void ServerNode::Worker::work_soon() {
  if (std::exchange(work_due_, true)) return;
  World& world = node_.world();
  node_.after(std::max(node_.busy_until_ - world.now(), world.up_to(100us)), [this, &world] {
    work_due_ = false;
    replica.tick(world.now());
    if (replica.work() || replica.awaits_flash()) {
      node_.work_soon();
    } else if (replica.wants_ticks() && !std::exchange(tick_due_, true)) {
      node_.after(20ms, [this] {
        tick_due_ = false;
        node_.work_soon();
      });
    }
  });
}

server::ConnectionId ServerNode::Worker::dial(protocol::ServerId /*server*/,
                                              const std::string& address) {
  const Socket socket = node_.network().dial(node_, address);
  node_.dialled_.insert(socket);
  node_.workers_of_sockets_[socket] = this;
  return socket;
}

void ServerNode::Worker::close(server::ConnectionId connection) {
  node_.channels_.erase(connection);
  node_.network().close(connection);
}

std::vector<protocol::ChannelOffer> ServerNode::Worker::open_channels(
    server::ConnectionId connection, const server::Owner& owner) {
  node_.channels_[connection] = owner;
  return {{.id = connection}};
}

void ServerNode::answer_datagram(std::uint64_t channel, const std::string& request,
                                 const std::function<void(std::string)>& reply) {
  const auto owner = channels_.find(channel);
  if (owner == channels_.end()) return;
  reads_.clear();
  const std::size_t number = reads_.add(owner->second, request).value();
  if (!flash_ || reads_.load_values(number, holdings_.store().lane(0)))
    return reply(std::string(reads_.answer(number, {.window = 1})));
  work_soon();
  after(200us, [=, this] { answer_datagram(channel, request, reply); });
}

std::optional<protocol::HeapRecord> ServerNode::record(protocol::HeapId heap) {
  const auto copy = holdings_.find(heap);
  return copy ? std::optional(*copy->record()) : std::nullopt;
}

std::uint64_t ServerNode::ended_owner(protocol::HeapId heap) {
  const auto copy = holdings_.find(heap);
  return copy ? copy->report().ended_owner : 0;
}

bool ServerNode::doubts(protocol::ShardIndex shard) const {
  const auto doubts = holdings_.doubts();
  return !doubts || std::ranges::any_of(
                        *doubts, [&](const auto& entry) { return entry.first.shard == shard; });
}

bool ServerNode::holds(protocol::HeapId heap, protocol::ShardIndex shard) {
  const auto copy = holdings_.find(heap);
  return copy && copy->shard(shard).held() != nullptr;
}

protocol::Extent ServerNode::extent(protocol::HeapId heap, protocol::ShardIndex shard) {
  return holds(heap, shard) ? holdings_.find(heap)->shard(shard).state().extent
                            : protocol::Extent{};
}

std::uint64_t ServerNode::shard_bytes(protocol::HeapId heap, protocol::ShardIndex shard) {
  return holds(heap, shard) ? holdings_.find(heap)->shard(shard).bytes() : 0;
}

std::uint64_t ServerNode::journal_bytes(protocol::HeapId heap, protocol::ShardIndex shard) {
  if (!holds(heap, shard)) return 0;
  const auto* journal =
      holdings_.find(heap)->shard(shard).held()->find(protocol::kJournalContainer);
  return journal != nullptr ? journal->footprint() : 0;
}

const server::Object* ServerNode::find(protocol::HeapId heap, Key key) {
  const auto copy = holdings_.find(heap);
  if (!copy || copy->shard_count() == 0) return nullptr;
  const std::uint64_t hash = hash_of(heap, key);
  const auto* tables = copy->shard(protocol::shard_of(hash, copy->shard_count())).held();
  const server::Table* table = tables == nullptr ? nullptr : tables->find(container_of(key));
  return table == nullptr ? nullptr : table->find(hash, bytes_of(key));
}

Value ServerNode::stored(protocol::HeapId heap, Key key) {
  const server::Object* object = find(heap, key);
  if (object == nullptr || object->erased()) return std::nullopt;
  if (object->spilled()) {
    const std::span<char> value = flash_->value_of(*object);
    return std::string(value.begin(), value.end());
  }
  std::string scratch;
  return std::string(object->value(scratch));
}

protocol::Version ServerNode::version(protocol::HeapId heap, Key key) {
  const server::Object* object = find(heap, key);
  return object == nullptr ? protocol::Version{} : object->version();
}

bool ServerNode::has_tombstone(protocol::HeapId heap, Key key) {
  const server::Object* object = find(heap, key);
  return object != nullptr && object->erased();
}

bool ServerNode::has_corrupt(protocol::HeapId heap, Key key) {
  const server::Object* object = find(heap, key);
  if (object != nullptr && object->spilled()) {
    const std::span<char> value = flash_->value_of(*object);
    return protocol::object_checksum(hash_of(heap, key), {value.data(), value.size()}) !=
           flash_->head_of(*object).checksum;
  }
  return object != nullptr && !is_sound(hash_of(heap, key), *object);
}

bool ServerNode::corrupt(protocol::HeapId heap, Key key) {
  const server::Object* object = find(heap, key);
  if (object == nullptr || object->erased()) return false;
  if (object->spilled()) {
    ++flash_->value_of(*object).front();
    holdings_.store().lane(0).flash()->reader.forget();
    return true;
  }
  // NOLINTNEXTLINE(*-const-cast): this stands for failing memory.
  object->visit_value([](std::string_view part) { ++*const_cast<char*>(part.data()); });
  return true;
}

}  // namespace farheap::sim
