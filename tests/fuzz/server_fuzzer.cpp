// A memory server, asked anything at all by a heap's owner and a reader. Every reply must be
// well-formed.
#include "arbitrary.hpp"
#include "base/units.hpp"
#include "farheap/object_id.hpp"
#include "protocol/checksum.hpp"
#include "protocol/write_record.hpp"
#include "server/replica/datagram_reads.hpp"
#include "server/replica/replica.hpp"

namespace farheap {
namespace {

constexpr protocol::HeapId kHeap = 1;
constexpr protocol::Hello kHello{.server = 1, .heap = kHeap, .owner_epoch = 1, .owner_token = 1};

class CheckedOutputs final : public server::Outputs {
  void send(server::ConnectionId /*connection*/, std::string frame) override {
    FARHEAP_CHECK(protocol::decode<protocol::DataReply>(frame).has_value());
  }
  server::ConnectionId dial(protocol::ServerId /*server*/,
                            const std::string& /*address*/) override {
    return 99;
  }
  void close(server::ConnectionId /*connection*/) override {}
  void tell_coordinators(const protocol::ControlMessage& /*message*/) override {}
  void report_soon() override {}
};

protocol::RecordUpdate first_record() {
  const protocol::Shard shard{.epoch = 1, .members = {{1}, {2}}};
  return {{.heap = kHeap,
           .tenant = "blue",
           .epoch = 1,
           .id = 1,
           .owner_epoch = 1,
           .owner_token = 1,
           .shards = {shard, shard},
           .servers = {{1, "one"}, {2, "two"}}}};
}

// There are few, so that pointers often lead in a circle.
constexpr std::uint64_t kLinkedObjects = 12;

ObjectId linked_object(Arbitrary& arbitrary) {
  return {kHeap, 1 + arbitrary.below(kLinkedObjects + 1)};
}

std::string pointers_to_linked_objects(Arbitrary& arbitrary) {
  std::string value;
  for (std::size_t count = 1 + arbitrary.below(17); count > 0; --count) {
    const ObjectId id = linked_object(arbitrary);
    value.append(ObjectId{0, id.heap}.key()).append(id.key()).append(arbitrary.below(400), 'x');
  }
  return value;
}

/// Mostly sound records, since arbitrary bytes would never be stored.
std::string_view make_records(Arbitrary& arbitrary) {
  std::string records;
  for (std::size_t count = arbitrary.below(8); count > 0; --count) {
    const auto object = arbitrary.make<protocol::StoredObject>();
    std::string value(object.erased ? "" : object.value);
    if (!object.erased && arbitrary.below(8) == 7) value.resize(arbitrary.below(300 * kKiB));
    const protocol::WriteRecord record{
        object.container,
        protocol::object_checksum(kHeap, object.container, object.key, value) ^
            (object.checksum == 5 ? 1U : 0U),
        object.erased, object.key, value};
    records.resize(records.size() + record.encoded_bytes());
    record.encode(records.data() + records.size() - record.encoded_bytes());
  }
  return arbitrary.keep(std::move(records));
}

protocol::DataRequest make_request(Arbitrary& arbitrary) {
  auto request = arbitrary.make<protocol::DataRequest>();
  if (auto* write = std::get_if<protocol::Write>(&request.body)) {
    for (protocol::WriteSection& section : write->sections) {
      if (section.records.empty()) section.records = make_records(arbitrary);
    }
  } else if (auto* call = std::get_if<protocol::CallAgent>(&request.body);
             call != nullptr && call->agent.empty()) {
    call->agent = "slice";
  }
  return request;
}

void store_linked_objects(server::Replica& replica, Arbitrary& arbitrary) {
  std::array<std::string, 2> records;
  for (ObjectId id{kHeap, 1}; id.number <= kLinkedObjects; ++id.number) {
    const std::string value = pointers_to_linked_objects(arbitrary);
    const std::uint64_t hash = protocol::key_hash(protocol::container_seed(kHeap, 1), id.key());
    const protocol::WriteRecord record{1, protocol::object_checksum(hash, value), false, id.key(),
                                       value};
    std::string& shard = records.at(protocol::shard_of(hash, records.size()));
    shard.resize(shard.size() + record.encoded_bytes());
    record.encode(shard.data() + shard.size() - record.encoded_bytes());
  }
  const protocol::Write write{{{0, 1, {}, 1, records[0]}, {1, 1, {}, 1, records[1]}}};
  replica.on_frame(1, protocol::encode(protocol::DataRequest{0, write}));
  while (replica.work()) continue;
}

protocol::FollowPlan make_plan(Arbitrary& arbitrary) {
  protocol::FollowPlan plan{.heaps = {{kHeap}, 1}};
  plan.keys.set();
  // Values of some size, with each number of pointers.
  const std::uint64_t size = 5 + arbitrary.below(9);
  for (protocol::FollowRule& rule : plan.rules) {
    const std::uint64_t chances = ~arbitrary.make<std::uint64_t>() << 8;
    rule = protocol::FollowRule(chances + (size << 4) + plan.rule_count++);
  }
  return plan;
}

void read_by_datagram(server::Holdings& holdings, Arbitrary& arbitrary) {
  std::array<char, protocol::kMaxReadRequestBytes> buffer{};
  protocol::ReadRequestBuilder request(buffer);
  for (const auto& read : arbitrary.make<std::vector<protocol::Read>>())
    (void)request.add(read.container, read.key);
  for (std::size_t count = 1 + arbitrary.below(80); count > 0; --count)
    (void)request.add(1, linked_object(arbitrary).key());
  if (arbitrary.below(4) == 3) {
    const auto junk = arbitrary.make<std::string>();
    if (char* at = request.extend(junk.size())) protocol::store_bytes(at, junk);
  } else {
    make_plan(arbitrary).add_to(request);
  }
  const server::Owner owner{holdings.find(kHeap), 1};
  server::DatagramReads reads(holdings.counts(0));
  const auto number = reads.add(owner, request.finish(1));
  if (!number) return;
  const std::string_view bytes = reads.answer(*number, {});
  protocol::ReadReplyParser reply(bytes);
  FARHEAP_CHECK(bytes.size() <= protocol::kMaxReadReplyBytes && reply.count() == request.count());
  protocol::FollowedObjectParser followed(reply);
  std::size_t followed_bytes = 0;
  for (protocol::FollowedObject object; followed.next(object);)
    followed_bytes += protocol::FollowedObject::kHeaderBytes + object.value.size();
  protocol::ReadItem item;
  for (std::size_t i = 0; i < reply.count(); ++i) FARHEAP_CHECK(reply.next(item));
  FARHEAP_CHECK(followed_bytes == reply.extension().size());
}

}  // namespace

void fuzz(std::string_view input) {
  static const agents::Registry kAgents;
  CheckedOutputs outputs;
  server::Holdings holdings(kHello.server, {.capacity_bytes = 2 * kMiB});
  server::Replica replica(holdings, 0, kAgents, outputs, 256);
  replica.tick(Instant() + std::chrono::hours(1));
  replica.on_control(first_record());
  replica.on_accept(1, {"blue"});
  replica.on_frame(1, protocol::encode(protocol::DataRequest{0, kHello}));
  replica.on_accept(2, {"blue"});
  const protocol::Hello reader{.server = 1, .heap = kHeap, .owner_token = protocol::kReadersToken};
  replica.on_frame(2, protocol::encode(protocol::DataRequest{0, reader}));

  for (Arbitrary arbitrary(input); !arbitrary.exhausted();) {
    const std::size_t action = arbitrary.below(10);
    if (action == 6) {
      if (arbitrary.below(2) == 0) store_linked_objects(replica, arbitrary);
      read_by_datagram(holdings, arbitrary);
    } else if (action == 7) {
      while (replica.work()) continue;
    } else {
      replica.on_frame(action < 6 ? 1 : 2, protocol::encode(make_request(arbitrary)));
    }
  }
  replica.on_close(1);
  replica.on_close(2);
  FARHEAP_CHECK(holdings.store().lent_bytes() == 0);
  while (replica.work()) continue;
}

}  // namespace farheap
