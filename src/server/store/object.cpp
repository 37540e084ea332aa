#include "server/store/object.hpp"

#include <algorithm>

#include "server/store/lane.hpp"

namespace farheap::server {
namespace {

constexpr std::size_t kWholePieceBytes = kPageBytes - sizeof(Piece);
constexpr std::size_t kSmallPieceBytes = kMaxSharedSlotBytes - sizeof(Piece);

Piece* make_piece(Lane& lane, TableId table, std::uint64_t hash, std::string_view bytes,
                  Piece* next) {
  auto* piece = static_cast<Piece*>(lane.allocate(sizeof(Piece) + bytes.size()));
  piece->label(SlotKind::kPiece, table);
  piece->size = static_cast<std::uint32_t>(bytes.size());
  piece->object_hash = hash;
  piece->next.store(next, std::memory_order_relaxed);
  std::ranges::copy(bytes, reinterpret_cast<char*>(piece + 1));
  return piece;
}

Piece* make_chain(Lane& lane, TableId table, const Write& write) {
  Piece* first = nullptr;
  for (std::string_view rest = write.value; !rest.empty();) {
    // A value that all but fills a page takes it, rather than 32 small pieces.
    const bool whole = rest.size() > kWholePieceBytes - kSmallPieceBytes;
    const std::size_t size = std::min(rest.size(), whole ? kWholePieceBytes : kSmallPieceBytes);
    first = make_piece(lane, table, write.hash, rest.substr(rest.size() - size), first);
    rest.remove_suffix(size);
  }
  return first;
}

}  // namespace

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
    std::ranges::copy(write.key, object->body() + sizeof(Link));
    object->first_piece().store(make_chain(lane, table, write), std::memory_order_relaxed);
  } else {
    std::ranges::copy(write.value, std::ranges::copy(write.key, object->body()).out);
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

bool Object::move_piece(Lane& lane, Piece* piece) {
  if (!chained()) return false;
  for (Link* link = &first_piece();;) {
    Piece* current = link->load(std::memory_order_relaxed);
    if (current == nullptr || current->size > kSmallPieceBytes) return false;
    if (current == piece) {
      link->store(make_piece(lane, owner(), piece->object_hash, piece->bytes(), piece->next),
                  std::memory_order_release);
      lane.retire(piece);
      return true;
    }
    link = &current->next;
  }
}

void Object::retire(Lane& lane) {
  if (chained()) {
    for (Piece* piece = first_piece(); piece != nullptr; piece = piece->next) lane.retire(piece);
  }
  lane.retire(this);
}

std::string_view Object::value(std::string& scratch) const {
  if (!chained()) return {body() + key_bytes_, value_bytes_};
  scratch.clear();
  scratch.reserve(value_bytes_);
  visit_value([&](std::string_view part) { scratch.append(part); });
  return scratch;
}

}  // namespace farheap::server
