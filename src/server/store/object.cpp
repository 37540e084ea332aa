#include "server/store/object.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/checksum.hpp"
#include "server/store/lane.hpp"

namespace farheap::server {
namespace {

constexpr std::size_t kWholePieceBytes = kPageBytes - sizeof(Piece);

Piece* make_piece(Lane& lane, TableId table, std::uint64_t hash, std::string_view bytes,
                  Piece* next) {
  auto* piece = static_cast<Piece*>(lane.allocate(sizeof(Piece) + bytes.size()));
  piece->label(SlotKind::kPiece, table);
  piece->size = static_cast<std::uint32_t>(bytes.size());
  piece->object_hash = hash;
  piece->next.store(next, std::memory_order_relaxed);
  bytes.copy(reinterpret_cast<char*>(piece + 1), bytes.size());
  return piece;
}

/// The leading bytes that go in small pieces. A remainder that all but fills a page takes one.
std::size_t small_part_of(std::size_t value_bytes) {
  const std::size_t remainder = value_bytes % kWholePieceBytes;
  return remainder >= kWholePieceBytes - kPageBytes / 32 ? 0 : remainder;
}

/// How many of the remaining bytes the next piece takes. Few pieces mean few cache misses for a
/// reader, and rounding up wastes at most 1/32.
std::size_t piece_bytes(std::size_t remaining) {
  const std::size_t wanted = std::min(sizeof(Piece) + remaining, kPageBytes);
  const std::size_t slot = std::bit_ceil(wanted);
  const bool fills = wanted <= kMaxSharedSlotBytes || wanted >= slot - slot / 32;
  return (fills ? wanted : slot / 2) - sizeof(Piece);
}

/// Pieces are allocated in the order of reading, which suits the processor's prefetcher.
Piece* make_chain(Lane& lane, TableId table, std::uint64_t hash, std::string_view bytes,
                  Piece* rest, BetweenPages between) {
  std::atomic<Piece*> first{rest};
  const char* const start = bytes.data();
  for (std::atomic<Piece*>* link = &first; !bytes.empty(); between({start, bytes.data()})) {
    Piece* piece = make_piece(lane, table, hash, bytes.substr(0, piece_bytes(bytes.size())), rest);
    bytes.remove_prefix(piece->size);
    std::exchange(link, &piece->next)->store(piece, std::memory_order_relaxed);
  }
  return first;
}

}  // namespace

Piece* make_pages(Lane& lane, std::string_view value, BetweenPages between) {
  // Compaction never moves a whole page, so these need not name their table or object.
  return make_chain(lane, 0, 0, value.substr(small_part_of(value.size())), nullptr, between);
}

void retire_chain(Lane& lane, Piece* first) {
  for (Piece* piece = first; piece != nullptr; piece = piece->next) lane.retire(piece);
}

Object* Object::make(Lane& lane, TableId table, const Write& write) {
  const std::size_t inline_bytes = sizeof(Object) + write.key.size() + write.value.size();
  const bool chained = inline_bytes > kMaxSharedSlotBytes;
  auto* object = static_cast<Object*>(
      lane.allocate(chained ? sizeof(Object) + sizeof(Link) + write.key.size() : inline_bytes));
  object->label(SlotKind::kObject, table);
  object->checksum_ = write.checksum;
  object->owner_epoch_ = static_cast<std::uint32_t>(write.version.owner_epoch);
  object->value_bytes_ = write.value.size();
  object->erased_ = write.erased ? 1 : 0;
  object->number_ = write.version.number;
  object->key_bytes_ = write.key.size();
  if (chained) {
    write.key.copy(object->body() + sizeof(Link), write.key.size());
    Piece* pages = write.pages != nullptr ? std::exchange(*write.pages, nullptr)
                                          : make_pages(lane, write.value, [](std::string_view) {});
    const std::string_view start = write.value.substr(0, small_part_of(write.value.size()));
    object->first_piece().store(
        make_chain(lane, table, write.hash, start, pages, [](std::string_view) {}),
        std::memory_order_relaxed);
  } else {
    write.key.copy(object->body(), write.key.size());
    write.value.copy(object->body() + write.key.size(), write.value.size());
  }
  return object;
}

Object* Object::copy(Lane& lane) const {
  auto* twin = static_cast<Object*>(lane.allocate(slot_bytes()));
  twin->label(SlotKind::kObject, owner());
  std::memcpy(reinterpret_cast<char*>(twin) + sizeof(Slot),
              reinterpret_cast<const char*>(this) + sizeof(Slot), slot_bytes() - sizeof(Slot));
  return twin;
}

Object* Object::copy_as(Lane& lane, std::string_view key) const {
  Object* twin = copy(lane);
  key.copy(twin->body() + (chained() ? sizeof(Link) : 0), key_bytes_);
  return twin;
}

bool Object::move_piece(Lane& lane, Piece* piece) {
  if (!chained()) return false;
  for (Link* link = &first_piece();;) {
    Piece* current = link->load(std::memory_order_relaxed);
    if (current == nullptr || current->is_whole_page()) return false;
    if (current == piece) {
      link->store(make_piece(lane, owner(), piece->object_hash, piece->bytes(), piece->next),
                  std::memory_order_release);
      lane.retire(piece);
      return true;
    }
    link = &current->next;
  }
}

void Object::retire(Lane& lane, bool overwritten) {
  if (chained()) retire_chain(lane, first_piece());
  overwritten ? lane.retire_overwritten(this) : lane.retire(this);
}

std::string_view Object::value(std::string& scratch) const {
  if (!chained()) return {body() + key_bytes_, value_bytes_};
  scratch.clear();
  scratch.reserve(value_bytes_);
  visit_value([&](std::string_view part) { scratch.append(part); });
  return scratch;
}

bool has_checksum_of(std::uint64_t hash, const Object& object) {
  std::uint32_t checksum = protocol::object_checksum(hash, {});
  object.visit_value([&](std::string_view part) { checksum = crc32c(part, checksum); });
  return checksum == object.checksum();
}

bool is_sound(const Write& write) {
  return write.erased || write.checksum == protocol::object_checksum(write.hash, write.value);
}

}  // namespace farheap::server
