#include "server/replica/datagram_reads.hpp"

#include <span>
#include <utility>

namespace farheap::server {
namespace {

using protocol::ReadStatus;

// An object's size is not known until its first line has arrived. This covers most small ones.
constexpr std::size_t kGuessedObjectBytes = 5 * kCacheLineBytes;

}  // namespace

void DatagramReads::clear() {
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
    lookups_.push_back({item.container, item.key, hash, &shard});
  }
  heap.note_owner_activity();
  requests_.push_back({&owner, parser.id(), first, parser.count()});
  return requests_.size() - 1;
}

// With many heaps, every step from a shard to its object misses the cache. Each loop takes one step
// for all keys.
void DatagramReads::find_tables() {
  const std::span fresh = std::span(lookups_).subspan(std::exchange(looked_up_, lookups_.size()));
  for (Lookup& lookup : fresh) {
    lookup.tables = lookup.shard->readable();
    if (lookup.tables != nullptr) prefetch_bytes(lookup.tables, 2 * kCacheLineBytes);
  }
  for (Lookup& lookup : fresh) {
    if (lookup.tables != nullptr) lookup.table = lookup.tables->find(lookup.container);
    __builtin_prefetch(lookup.table);
  }
  const auto for_each_table = [&](auto step) {
    for (const Lookup& lookup : fresh) {
      if (lookup.table != nullptr) step(*lookup.table, lookup.hash);
    }
  };
  for_each_table([](const Table& table, std::uint64_t hash) { table.prefetch_top(hash); });
  for_each_table([](const Table& table, std::uint64_t hash) { table.prefetch_link(hash); });
  for_each_table([](const Table& table, std::uint64_t hash) { table.prefetch_entry(hash); });
  for_each_table([](const Table& table, std::uint64_t hash) {
    table.prefetch_object(hash, kGuessedObjectBytes);
  });
  for (Lookup& lookup : fresh) {
    if (lookup.table != nullptr)
      lookup.object = lookup.table->find_or_stray(lookup.hash, lookup.key);
    if (lookup.object == nullptr || lookup.object->slot_bytes() <= kGuessedObjectBytes) continue;
    prefetch_bytes(reinterpret_cast<const char*>(lookup.object) + kGuessedObjectBytes,
                   lookup.object->slot_bytes() - kGuessedObjectBytes);
  }
}

std::string_view DatagramReads::answer(std::size_t number, protocol::LoadSignal signal) {
  if (looked_up_ < lookups_.size()) find_tables();
  const Request& request = requests_[number];
  counts_.read_requests.add(1);
  counts_.objects_read.add(request.count);
  protocol::ReadReplyBuilder reply(reply_, request.count);
  for (const Lookup& lookup : std::span(lookups_).subspan(request.first, request.count)) {
    add_item(reply, lookup);
  }
  // Checked last, so that a fenced owner never sees its successor's writes.
  if (!request.owner->heap->is_owner(request.owner->epoch)) {
    reply = protocol::ReadReplyBuilder(reply_, request.count);
    for (std::size_t i = 0; i < request.count; ++i) reply.add_status(ReadStatus::kFenced);
  }
  const std::string_view bytes = reply.finish(request.id, signal);
  request.owner->heap->note_read(request.count, bytes.size());
  return bytes;
}

void DatagramReads::add_item(protocol::ReadReplyBuilder& reply, const Lookup& lookup) {
  const Object* object = lookup.object;
  if (lookup.tables == nullptr) {
    reply.add_status(ReadStatus::kNotServed);
  } else if (object == nullptr || object->erased()) {
    reply.add_status(ReadStatus::kAbsent);
  } else if (object->key() != lookup.key) {
    reply.add_found(stand_in_checksum(lookup.hash), {});  // So that the owner has it mended.
  } else if (object->value_bytes() > protocol::kMaxDatagramValueBytes) {
    reply.add_too_large(object->value_bytes());
  } else {
    reply.add_found(object->checksum(), object->value(gathered_));
  }
}

}  // namespace farheap::server
