#include "disk/lone_replica.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/units.hpp"
#include "protocol/checksum.hpp"
#include "protocol/write_record.hpp"

namespace farheap::server {

constexpr std::uint64_t kGreetingId = 1;
constexpr std::uint64_t kRequestId = 2;

LoneReplica::LoneReplica(Disk* own_disk, std::uint64_t least_log_bytes, std::size_t workers,
                         const FlashOptions& flash)
    : disk(own_disk),
      archive(disk != nullptr ? std::make_unique<Archive>(*disk, ArchiveOptions{least_log_bytes})
                              : nullptr),
      holdings(kLoneServer, {.capacity_bytes = 256 * kMiB, .lanes = workers, .flash = flash}) {
  if (archive) archive->restore(holdings);
  holdings.list_doubts({});
  replica.emplace(holdings, 0, agents, static_cast<Outputs&>(*this));
  const auto heap = holdings.find(kLoneHeap);
  if (!heap) return;
  for (protocol::ShardIndex shard = 0; shard < heap->shard_count(); ++shard)
    copy(shard).mark_compared(heap->record()->shards[shard], kLoneServer,
                              copy(shard).state().extent);
  greet();
}

void LoneReplica::greet() {
  const auto record = holdings.find(kLoneHeap)->record();
  if (record->removed || std::exchange(connection_, record->owner_epoch) == record->owner_epoch)
    return;
  replica->on_accept(connection_, {record->tenant});
  replica->on_frame(connection_,
                    protocol::encode(protocol::DataRequest{
                        kGreetingId, protocol::Hello{.server = kLoneServer,
                                                     .heap = kLoneHeap,
                                                     .owner_epoch = record->owner_epoch,
                                                     .owner_token = record->owner_token}}));
}

void LoneReplica::take(const Input& input) {
  if (const auto* frame = std::get_if<std::string>(&input))
    return replica->on_frame(connection_, frame_ = *frame);
  replica->on_control(protocol::RecordUpdate{std::get<protocol::HeapRecord>(input)});
  greet();
}

void LoneReplica::ask(protocol::DataRequest::Body request) {
  take(protocol::encode(protocol::DataRequest{kRequestId, std::move(request)}));
}

void LoneReplica::send(ConnectionId /*connection*/, std::string frame) {
  if (protocol::load<std::uint64_t>(frame.data()) == kRequestId)
    replies.push_back(std::move(frame));
}

void LoneReplica::note_copied(std::string_view part) {
  // The rest was wiped by earlier calls.
  part.remove_prefix(part.size() - std::min(part.size(), kPageBytes));
  std::fill_n(frame_.begin() + (part.data() - frame_.data()), part.size(), '\0');
}

void LoneReplica::work(int slices) {
  replica->tick(now_ += std::chrono::milliseconds(10));
  while (slices-- > 0 && replica->work()) {
  }
}

void LoneReplica::settle() {
  for (int calm_turns = 0; calm_turns < 3;) {
    work();
    if (disk != nullptr) disk->finish();
    calm_turns = archive && archive->log().wants_ticks() ? 0 : calm_turns + 1;
  }
}

std::vector<std::string> LoneReplica::describe(protocol::ShardIndex shard) {
  const TableMap* tables = holdings.find(kLoneHeap) ? copy(shard).held() : nullptr;
  if (tables == nullptr) return {};
  const ShardCopy::Progress progress = copy(shard).progress();
  std::set<std::string> lines{fmt::format(
      "{} B, saved {}, newest {}, rollback {}", copy(shard).bytes(), progress.saved.number,
      progress.newest.number, static_cast<int>(copy(shard).rollback()))};
  std::string scratch;
  const auto add = [&](const char* what, protocol::ContainerId container, const Object& object,
                       protocol::Version version) {
    lines.insert(fmt::format("{} {}/{} version {}: {} B, {:08x}", what, container,
                             container == protocol::kDropsContainer ? "drop" : object.key(),
                             version.number, object.value_bytes(),
                             crc32c(object.value(scratch), object.checksum())));
    return true;
  };
  std::vector<HashedObject> listed;
  for (auto container = tables->first_from(0); container;
       container = tables->first_from(*container + 1)) {
    for (std::optional<std::uint64_t> next = 0; next;) {
      next = tables->find(*container)->scan(*next, listed);
      for (const auto& [hash, object, stray] : listed) {
        if (!object->erased())
          add(stray ? "stray" : "object", *container, *object, object->version());
      }
    }
  }
  std::optional<std::uint64_t> cursor;
  copy(shard).read_tail(holdings.store().lane(0), {connection_, progress.epoch}, cursor,
                        std::bind_front(add, "tail"));
  return {lines.begin(), lines.end()};
}

Script::Script(std::uint32_t shard_count, std::uint64_t seed)
    : record{.heap = kLoneHeap,
             .tenant = "blue",
             .owner_epoch = 1,
             .owner_token = 42,
             .shards = std::vector(shard_count, protocol::Shard{.epoch = 1, .members = {{1}, {2}}}),
             .servers = {{1, "one"}, {2, "two"}, {3, "three"}}},
      random_(seed),
      streams_(shard_count) {}

Input Script::publish() {
  record.ancestors = {record.id};
  record.id = 1000 * ++record.epoch;
  return record;
}

std::string Script::key(protocol::ShardIndex shard, std::uint64_t number,
                        protocol::ContainerId container) const {
  for (int salt = 0;; ++salt) {
    std::string key = fmt::format("key{}.{}", number, salt);
    const std::uint64_t hash =
        protocol::key_hash(protocol::container_seed(kLoneHeap, container), key);
    if (protocol::shard_of(hash, streams_.size()) == shard) return key;
  }
}

Script::Change Script::drop(protocol::ShardIndex shard, protocol::ContainerId container) {
  streams_[shard].drops[container] = streams_[shard].last + 1;
  protocol::ContainerDrop drop{container, {1, streams_[shard].last}};
  return {protocol::kDropsContainer, drop.key_in(kLoneHeap, shard, streams_.size())};
}

Input Script::write(protocol::ShardIndex shard, const std::vector<Change>& changes) {
  std::string records;
  for (const auto& [container, key, value] : changes) {
    const std::string_view bytes = value ? std::string_view(*value) : "";
    const protocol::WriteRecord encoded{
        container, protocol::object_checksum(kLoneHeap, container, key, bytes), !value, key, bytes};
    records.resize(records.size() + encoded.encoded_bytes());
    encoded.encode(&records[records.size() - encoded.encoded_bytes()]);
  }
  Stream& stream = streams_[shard];
  stream.runs.emplace_back(stream.last + 1, records);
  stream.last += changes.size();
  return frame(shard, stream.runs.back().first, records);
}

Input Script::frame(protocol::ShardIndex shard, std::uint64_t first,
                    std::string_view records) const {
  const protocol::WriteSection section{
      shard, record.shards[shard].epoch, {1, streams_[shard].saved}, first, records};
  return protocol::encode(protocol::DataRequest{kRequestId, protocol::Write{{section}}});
}

Input Script::next_at_random() {
  const auto shard = static_cast<protocol::ShardIndex>(below(streams_.size()));
  Stream& stream = streams_[shard];
  const std::uint64_t choice = below(100);
  if (choice < 3) {
    protocol::OustedCopies& ousted = record.shards[shard].ousted;
    ousted = ousted.empty() && below(2) == 0 ? protocol::OustedCopies{{3, 0, 1}}
                                             : protocol::OustedCopies{};
    return publish();
  }
  if (choice < 25 && !stream.runs.empty()) {
    const auto& [first, records] =
        stream.runs.rbegin()[below(std::min<std::size_t>(stream.runs.size(), 8))];
    return frame(shard, first, records);
  }
  if (below(4) == 0) stream.saved += below(stream.last - stream.saved + 1);
  const protocol::ContainerId container = 1 + below(3);
  if (stream.drops[container] > stream.saved) return write(shard, {});
  if (choice < 29) return write(shard, {drop(shard, container)});
  std::vector<Change> changes(below(30));
  for (Change& change : changes) {
    const std::uint64_t number = below(below(2) == 0 ? 10 : 150);
    change = {container, key(shard, number, container)};
    const std::size_t bytes = below(below(400) == 0 ? 150'000 : 300);
    if (below(3) != 0) change.value = std::string(bytes, static_cast<char>('a' + below(26)));
  }
  return write(shard, changes);
}

Input Script::set_aside() {
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    const Stream& stream = streams_[index];
    const protocol::Version cutoff{1, stream.saved + (below(stream.last - stream.saved + 1) / 2)};
    record.shards[index] = {
        .epoch = record.epoch + 1,
        .members = {{2}},
        .ousted = {{kLoneServer, 0, record.epoch + 1, protocol::CopyPhase::kRollingBack, cutoff}}};
  }
  return publish();
}

}  // namespace farheap::server
