#include "server/replica/datagram_reads.hpp"

#include <span>

namespace farheap::server {
namespace {

using protocol::ReadStatus;

// An object's size is not known until its first line has arrived. This covers most small ones.
constexpr std::size_t kGuessedObjectBytes = 5 * kCacheLineBytes;

}  // namespace

void DatagramReads::clear() {
  lookups_.clear();
  requests_.clear();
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
    const TableMap* tables = heap.shard(protocol::shard_of(hash, heap.shard_count())).readable();
    const Table* table = tables != nullptr ? tables->find(item.container) : nullptr;
    if (table != nullptr) table->prefetch_link(hash);
    lookups_.push_back({item.key, hash, table, tables != nullptr});
  }
  heap.note_owner_activity();
  requests_.push_back({&owner, parser.id(), first, parser.count()});
  return requests_.size() - 1;
}

void DatagramReads::prefetch() const {
  for (const Lookup& lookup : lookups_) {
    if (lookup.table != nullptr) lookup.table->prefetch_entry(lookup.hash);
  }
  for (const Lookup& lookup : lookups_) {
    if (lookup.table != nullptr) lookup.table->prefetch_object(lookup.hash, kGuessedObjectBytes);
  }
}

std::string_view DatagramReads::answer(std::size_t number, protocol::LoadSignal signal) {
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
  return reply.finish(request.id, signal);
}

void DatagramReads::add_item(protocol::ReadReplyBuilder& reply, const Lookup& lookup) {
  const Object* object =
      lookup.table != nullptr ? lookup.table->find(lookup.hash, lookup.key) : nullptr;
  if (!lookup.served) {
    reply.add_status(ReadStatus::kNotServed);
  } else if (object == nullptr || object->erased()) {
    reply.add_status(ReadStatus::kAbsent);
  } else if (object->value_bytes() > protocol::kMaxDatagramValueBytes) {
    reply.add_status(ReadStatus::kUseStream);
  } else {
    reply.add_found(object->checksum(), object->value(gathered_));
  }
}

}  // namespace farheap::server
