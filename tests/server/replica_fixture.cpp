#include "server/replica_fixture.hpp"

#include <climits>

#include "protocol/checksum.hpp"
#include "protocol/write_record.hpp"
#include "support/spilling_run.hpp"

namespace farheap::server {

using protocol::DataStatus;

constexpr std::size_t kSmallPageBytes = 2000;

std::string encode_records(protocol::HeapId heap, const std::vector<Change>& changes) {
  std::string records;
  for (const Change& change : changes) {
    const std::string_view value = change.value ? std::string_view(*change.value) : "";
    const std::uint32_t checksum =
        protocol::object_checksum(heap, change.container, change.key, value);
    const protocol::WriteRecord record{change.container, checksum + (change.corrupt ? 1 : 0),
                                       !change.value, change.key, value};
    records.resize(records.size() + record.encoded_bytes());
    record.encode(records.data() + records.size() - record.encoded_bytes());
  }
  return records;
}

TestServer::TestServer(ReplicaTest& test, protocol::ServerId id,
                       const std::optional<TestFlash>& with)
    : pool(test),
      holdings(id, store_options(with)),
      replica(holdings, 0, agents, *this, kSmallPageBytes) {}

StoreOptions TestServer::store_options(const std::optional<TestFlash>& with) {
  if (!with) return {.capacity_bytes = kCapacityBytes};
  faulty_flash.emplace(flash.emplace(with->file_bytes),
                       FaultyFlash::Faults{.percent = with->fault_percent},
                       [now = Instant()]() mutable { return now += std::chrono::milliseconds(1); });
  return {.capacity_bytes = with->capacity_bytes,
          .flash = {&*faulty_flash, with->memory_bytes, 256 * kKiB, 1, with->spills_everything}};
}

void TestServer::work() {
  // A job that waits for a device that hangs would never end.
  for (int turns = flash && flash->hangs ? 100 : INT_MAX;
       turns > 0 && (replica.work() || replica.awaits_flash()); --turns) {
  }
}

void TestServer::send(ConnectionId connection, std::string frame) {
  const auto link = pool.peer_links_.find(connection);
  if (link == pool.peer_links_.end()) {
    pool.replies_.push_back(std::move(frame));
    return;
  }
  const auto [from, to] = link->second;
  pool.in_flight_.push_back({from == this ? to : from, connection, std::move(frame)});
}

ConnectionId TestServer::dial(protocol::ServerId server, const std::string& /*address*/) {
  const ConnectionId connection = ++pool.last_connection_;
  pool.peer_links_[connection] = {this, &pool.server(server)};
  pool.server(server).replica.on_accept(connection, {});
  return connection;
}

void TestServer::close(ConnectionId connection) {
  if (const auto link = pool.peer_links_.find(connection); link != pool.peer_links_.end()) {
    link->second.second->replica.on_close(connection);
  }
}

void TestServer::tell_coordinators(const protocol::ControlMessage& message) {
  told.push_back(message);
}

TestOwner::TestOwner(ReplicaTest& pool, protocol::ServerId server, const std::string& key_name)
    : hello{.server = server,
            .heap = pool.record.heap,
            .owner_epoch = pool.record.owner_epoch,
            .owner_token = pool.record.owner_token},
      shard_epoch(pool.shard().epoch),
      pool_(pool),
      server_(pool.server(server)),
      connection_(++pool.last_connection_) {
  server_.replica.on_accept(connection_, transport::Identity::of_key(key_name));
}

protocol::DataReply::Body TestOwner::ask(protocol::DataRequest::Body request) {
  if (server_.flash) pool_.let_spill(server_);
  const std::size_t before = pool_.replies_.size();
  server_.replica.on_frame(connection_,
                           protocol::encode(protocol::DataRequest{9, std::move(request)}));
  server_.work();
  // A greeting may be held for a while.
  for (int steps = 0; steps < 100 && pool_.replies_.size() == before; ++steps) pool_.step();
  auto reply = protocol::decode<protocol::DataReply>(pool_.replies_.at(before));
  const auto* unasked =
      reply && reply->id == 0 ? std::get_if<protocol::Refusal>(&reply->body) : nullptr;
  if (unasked != nullptr && protocol::decode<protocol::HeapRecord>(unasked->reason)) {
    reply = protocol::decode<protocol::DataReply>(pool_.replies_.at(before + 1));
  }
  if (!reply || reply->id != 9) throw std::runtime_error("the reply is malformed");
  return reply->body;
}

DataStatus TestOwner::status_of(protocol::DataRequest::Body request) {
  const protocol::DataReply::Body reply = ask(std::move(request));
  const auto* refusal = std::get_if<protocol::Refusal>(&reply);
  return refusal != nullptr ? refusal->status : DataStatus::kOk;
}

DataStatus TestOwner::greet() { return status_of(hello); }

DataStatus TestOwner::write(std::uint64_t first_number, const std::vector<Change>& changes,
                            std::uint64_t saved) {
  const std::string records = encode_records(hello.heap, changes);
  const protocol::Version watermark{saved == 0 ? 0 : hello.owner_epoch, saved};
  const auto reply = ask(protocol::Write{{{0, shard_epoch, watermark, first_number, records}}});
  if (const auto* refusal = std::get_if<protocol::Refusal>(&reply)) return refusal->status;
  balance = std::get<protocol::Written>(reply).balance;
  return std::get<protocol::Written>(reply).sections.at(0);
}

std::optional<std::string> TestOwner::read(const std::string& key,
                                           protocol::ContainerId container) {
  const auto result = ask_for<protocol::ReadResult>(protocol::Read{0, container, key});
  return result.object ? std::optional(std::string(result.object->value)) : std::nullopt;
}

protocol::ReadStatus TestOwner::read_datagram(const std::string& key, std::string* sound_value) {
  std::array<char, protocol::kMaxReadRequestBytes> buffer{};
  protocol::ReadRequestBuilder request(buffer);
  EXPECT_TRUE(request.add(kContainer, key));
  const Owner owner{server_.holdings.find(hello.heap), hello.owner_epoch};
  DatagramReads reads(server_.holdings.counts(0));
  const std::string_view asked = request.finish(1);
  for (bool is_loaded = false; !is_loaded;) {
    if (server_.flash) pool_.let_spill(server_);
    reads.clear();
    EXPECT_EQ(reads.add(owner, asked), 0U);
    is_loaded = !server_.flash || reads.load_values(0, server_.holdings.store().lane(0));
  }
  protocol::ReadReplyParser reply(reads.answer(0, {}));
  protocol::ReadItem item;
  EXPECT_TRUE(reply.next(item));
  if (sound_value != nullptr &&
      item.checksum == protocol::object_checksum(hello.heap, kContainer, key, item.value)) {
    *sound_value = item.value;
  }
  return item.status;
}

std::map<std::string, std::optional<std::string>> TestOwner::tail() {
  std::map<std::string, std::optional<std::string>> objects;
  for (std::optional<std::uint64_t> cursor = 0; cursor;) {
    const auto page = ask_for<protocol::ObjectPage>(
        protocol::ReadTail{0, shard_epoch, *cursor | protocol::ReadTail::kWeighsView});
    for (const protocol::StoredObject& object : page.objects) {
      const auto value = object.erased ? std::nullopt : std::optional(std::string(object.value));
      EXPECT_TRUE(objects.emplace(object.key, value).second);
    }
    cursor = page.next;
  }
  return objects;
}

void TestOwner::hang_up() { server_.replica.on_close(connection_); }

ReplicaTest::ReplicaTest(std::optional<TestFlash> flash)
    : record{.heap = kHeap,
             .tenant = "blue",
             .owner_epoch = 1,
             .owner_token = 42,
             .shards = {protocol::Shard()}} {
  if (!flash && is_spilling_run()) flash = TestFlash{.fault_percent = kSpillingRunFaultPercent};
  for (protocol::ServerId id = 1; id <= 4; ++id) {
    servers_[id] = std::make_unique<TestServer>(*this, id, flash);
    record.servers.push_back({id, "unused"});
  }
  step();
  set_members({{1}, {2}});
  publish();
}

TestOwner ReplicaTest::owner_at(protocol::ServerId id) {
  TestOwner owner(*this, id);
  EXPECT_EQ(owner.greet(), DataStatus::kOk);
  return owner;
}

std::uint64_t ReplicaTest::used_bytes(protocol::ServerId id) {
  return server(id).holdings.ledger().server_balance().used_bytes;
}

std::uint64_t ReplicaTest::tombstones(protocol::ServerId id) {
  const Table* table = server(id).holdings.find(kHeap)->shard(0).held()->find(kContainer);
  return table != nullptr ? table->tombstone_count() : 0;
}

protocol::CopyReport ReplicaTest::copy_report(protocol::ServerId id) {
  return server(id).reporter.heartbeat(now_).copies[{record.heap, 0}];
}

std::optional<protocol::FillState> ReplicaTest::fill_state(protocol::ServerId id) {
  const auto fills = server(id).reporter.heartbeat(now_).fills;
  const auto first = std::ranges::find(fills, record.heap, &protocol::FillReport::heap);
  return first == fills.end() ? std::nullopt : std::optional(first->state);
}

void ReplicaTest::publish(const std::vector<protocol::ServerId>& servers) {
  if (record.epoch++ > 0) record.ancestors.insert(record.ancestors.begin(), record.id);
  record.id += 1000;
  for (const protocol::ServerId id : servers) {
    server(id).replica.on_control(protocol::RecordUpdate{record});
    server(id).work();
  }
}

void ReplicaTest::set_members(std::vector<protocol::Member> members) {
  shard().epoch = record.epoch + 1;
  shard().members = std::move(members);
}

protocol::Member ReplicaTest::filling(protocol::ServerId server, protocol::ServerId source) const {
  return {server, record.epoch + 1, source};
}

void ReplicaTest::let_spill(TestServer& server) {
  server.replica.tick(now_ += std::chrono::milliseconds(3));
  server.work();
}

bool ReplicaTest::step(Duration time) {
  now_ += time;
  for (const auto& [id, each] : servers_) {
    each->replica.tick(now_);
    each->work();
  }
  const bool any = !in_flight_.empty();
  for (Packet& packet : std::exchange(in_flight_, {})) {
    if (packet.to->paused) {
      in_flight_.push_back(std::move(packet));
      continue;
    }
    packet.to->replica.on_frame(packet.connection, packet.frame);
    packet.to->work();
  }
  return any;
}

void ReplicaTest::run_for(Duration time) {
  for (const Instant end = now_ + time; now_ < end;) step();
}

}  // namespace farheap::server
