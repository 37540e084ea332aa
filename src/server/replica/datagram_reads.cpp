#include "server/replica/datagram_reads.hpp"

#include <new>
#include <span>
#include <utility>

namespace farheap::server {
namespace {

using protocol::ReadStatus;

}  // namespace

void DatagramReads::clear() {
  wanted_.clear();
  lookups_.clear();
  requests_.clear();
  looked_up_ = 0;
}

std::optional<std::size_t> DatagramReads::add(const Owner& owner, std::string_view request) {
  protocol::ReadRequestParser parser(request);
  if (!parser.valid()) return std::nullopt;
  HeapCopy& heap = *owner.heap;
  const std::size_t first = lookups_.size();
  for (std::size_t i = 0; i < parser.count(); ++i) {
    protocol::ReadKey item;
    if (!parser.next(item)) return std::nullopt;
    const std::uint64_t hash =
        protocol::key_hash(protocol::container_seed(heap.id(), item.container), item.key);
    const ShardCopy& shard = heap.shard(protocol::shard_of(hash, heap.shard_count()));
    __builtin_prefetch(&shard);
    wanted_.push_back({item.container, item.key, &shard});
    lookups_.push_back({nullptr, hash, kUsualObjectBytes});
  }
  heap.note_owner_activity();
  requests_.push_back({&owner, parser.id(), first, parser.count(), parser.extension()});
  return requests_.size() - 1;
}

// With many heaps, every step from a shard to its object misses the cache. Each loop takes one step
// for all keys.
void DatagramReads::find_objects() {
  const std::size_t first = std::exchange(looked_up_, lookups_.size());
  const std::span fresh = std::span(wanted_).subspan(first);
  const std::span lookups = std::span(lookups_).subspan(first);
  for (Wanted& wanted : fresh) {
    wanted.tables = wanted.shard->readable();
    wanted.shard->prefetch_largest_table();
    if (wanted.tables != nullptr) prefetch_bytes(wanted.tables, 3 * kCacheLineBytes);
  }
  for (std::size_t i = 0; i < fresh.size(); ++i) {
    if (fresh[i].tables != nullptr) lookups[i].table = fresh[i].tables->find(fresh[i].container);
    __builtin_prefetch(lookups[i].table);
  }
  look_up(lookups, LookupFor::kReading);
  PieceFetcher pieces(kMaxSharedSlotBytes);
  for (std::size_t i = 0; i < fresh.size(); ++i) {
    const Lookup& lookup = lookups[i];
    Wanted& wanted = fresh[i];
    if (lookup.table == nullptr) continue;
    const Object* object = lookup.object;
    if (object == nullptr || !are_same_key(object->key(), wanted.key) ||
        lookup.table->has_had_strays())
      object = lookup.table->find_or_stray(lookup.hash, wanted.key);
    if (object == nullptr) continue;
    // In place, since a copy of the header would wait for the stores that made it.
    new (&wanted.header) Object::Header(object->header());
    wanted.object = object;
    pieces.add(*object, wanted.header);
    if (const std::size_t bytes = wanted.header.slot_bytes(); bytes > kUsualObjectBytes) {
      farheap::prefetch_bytes(reinterpret_cast<const char*>(object) + kUsualObjectBytes,
                              bytes - kUsualObjectBytes, false);
    }
  }
  pieces.fetch();
}

bool DatagramReads::load_values(std::size_t number, Lane& lane) {
  if (looked_up_ < lookups_.size()) find_objects();
  const Request& request = requests_[number];
  bool has_all = true;
  std::size_t bytes = 0;
  for (Wanted& wanted : std::span(wanted_).subspan(request.first, request.count)) {
    const Object::Header is = wanted.header;
    if (!is.spilled || is.value_bytes > protocol::kMaxDatagramValueBytes) continue;
    if ((bytes += is.value_bytes) > protocol::kMaxReadReplyBytes) break;
    if (const Object* loaded = lane.load(*wanted.object, Access::kAlone)) {
      wanted.object = loaded;
      wanted.header = loaded->header();
    } else if (lane.is_flash_stalled()) {
      wanted.tables = nullptr;
    } else {
      lane.flash()->reader.note_miss();
      has_all = false;
    }
  }
  return has_all;
}

std::string_view DatagramReads::answer(std::size_t number, protocol::LoadSignal signal) {
  if (looked_up_ < lookups_.size()) find_objects();
  const Request& request = requests_[number];
  counts_.read_requests.add(1);
  protocol::ReadReplyBuilder reply(reply_, request.count);
  for (std::size_t i = 0; i < request.count; ++i) add_item(reply, request.first + i);
  const std::size_t objects =
      request.count + (request.follow_plan.empty() ? 0 : add_followed(reply, request));
  counts_.objects_read.add(objects);
  // Checked last, so that a fenced owner never sees its successor's writes.
  if (!request.owner->heap->is_owner(request.owner->epoch)) {
    reply = protocol::ReadReplyBuilder(reply_, request.count);
    for (std::size_t i = 0; i < request.count; ++i) reply.add_status(ReadStatus::kFenced);
  }
  const std::string_view bytes = reply.finish(request.id, signal);
  request.owner->heap->note_read(objects, bytes.size());
  return bytes;
}

std::size_t DatagramReads::add_followed(protocol::ReadReplyBuilder& reply, const Request& request) {
  if (!walk_.begin(request.follow_plan, request.count)) return 0;
  for (std::size_t i = request.first; i < request.first + request.count; ++i)
    walk_.add_key(wanted_[i].container, wanted_[i].key, lookups_[i].hash, wanted_[i].object);
  return walk_.finish(*request.owner->heap, reply);
}

void DatagramReads::add_item(protocol::ReadReplyBuilder& reply, std::size_t number) {
  const auto& [container, key, shard, tables, object, is] = wanted_[number];
  if (tables == nullptr) {
    reply.add_status(ReadStatus::kNotServed);
  } else if (object != nullptr && !are_same_key(object->key(is), key)) {
    // So that the owner has it mended.
    reply.add_found(stand_in_checksum(lookups_[number].hash), {});
  } else if (object == nullptr || is.erased) {
    reply.add_status(ReadStatus::kAbsent);
  } else if (is.value_bytes > protocol::kMaxDatagramValueBytes) {
    reply.add_too_large(is.value_bytes);
  } else if (is.spilled) {
    reply.add_status(ReadStatus::kDeferred);
  } else {
    reply.add_found(object->checksum(), object->value(is, gathered_));
  }
}

}  // namespace farheap::server
