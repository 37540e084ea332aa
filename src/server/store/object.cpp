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
  piece->size.store(static_cast<std::uint32_t>(bytes.size()));
  piece->object_hash = hash;
  piece->next.store(next);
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
  CorrectedPointer<Piece> first;
  first.store(rest);
  const char* const start = bytes.data();
  for (CorrectedPointer<Piece>* link = &first; !bytes.empty(); between({start, bytes.data()})) {
    Piece* piece = make_piece(lane, table, hash, bytes.substr(0, piece_bytes(bytes.size())), rest);
    bytes.remove_prefix(piece->size.load());
    std::exchange(link, &piece->next)->store(piece);
  }
  return first.load();
}

Object::Header header_of(const Write& write) {
  return {write.version, static_cast<std::uint32_t>(write.key.size()),
          static_cast<std::uint32_t>(write.value.size()), write.erased};
}

}  // namespace

Piece* make_pages(Lane& lane, std::string_view value, BetweenPages between) {
  // Compaction never moves a whole page, so these need not name their table or object.
  return make_chain(lane, 0, 0, value.substr(small_part_of(value.size())), nullptr, between);
}

void Write::visit_paged_value(absl::FunctionRef<void(std::string_view)> visit) const {
  visit(value.substr(0, small_part_of(value.size())));
  for (const Piece* piece = pages->first; piece != nullptr; piece = piece->next.load())
    visit(piece->bytes());
}

void retire_chain(Lane& lane, Piece* first) {
  for (Piece* piece = first; piece != nullptr; piece = piece->next.load()) lane.retire(piece);
}

Object* Object::make(Lane& lane, TableId table, const Write& write) {
  if (write.stub != nullptr) [[unlikely]] {
    write.stub->hold_record(lane);
    return write.stub->copy_stub(lane, table, write.key);
  }
  const Header is = header_of(write);
  FARHEAP_CHECK(!is.erased || is.value_bytes == 0);
  auto* object = static_cast<Object*>(lane.allocate(is.slot_bytes()));
  object->label(SlotKind::kObject, table);
  object->checksum_ = write.checksum;
  object->set_header(is);
  if (is.chained()) {
    write.key.copy(object->body() + sizeof(Link), write.key.size());
    if (write.pages != nullptr) write.pages->is_taken = true;
    Piece* pages = write.pages != nullptr ? write.pages->first
                                          : make_pages(lane, write.value, [](std::string_view) {});
    const std::string_view start = write.value.substr(0, small_part_of(write.value.size()));
    object->first_piece().store(
        make_chain(lane, table, write.hash, start, pages, [](std::string_view) {}));
  } else {
    copy_key(object->body(), write.key);
    write.value.copy(object->body() + write.key.size(), write.value.size());
  }
  return object;
}

void Object::overwrite(const Write& write) {
  checksum_ = write.checksum;
  set_header(header_of(write));
  write.value.copy(body() + write.key.size(), write.value.size());
}

Object* Object::copy(Lane& lane) const {
  if (spilled()) return copy_stub(lane, owner(), key());
  auto* twin = static_cast<Object*>(lane.allocate(slot_bytes()));
  twin->label(SlotKind::kObject, owner());
  copy_to(twin, slot_bytes());
  return twin;
}

Object* Object::copy_as(Lane& lane, std::string_view key) const {
  Object* twin = copy(lane);
  key.copy(twin->body() + (chained() ? sizeof(Link) : 0), header().key_bytes);
  return twin;
}

bool Object::move_piece(Lane& lane, Piece* piece) {
  if (!chained()) return false;
  for (Link* link = &first_piece();;) {
    Piece* current = link->load();
    if (current == nullptr || current->is_whole_page()) return false;
    if (current == piece) {
      link->store(
          make_piece(lane, owner(), piece->object_hash, piece->bytes(), piece->next.load()));
      lane.retire(piece);
      return true;
    }
    link = &current->next;
  }
}

void Object::retire(Lane& lane, bool overwritten) {
  const Header is = header();
  if (is.chained()) retire_chain(lane, first_piece().load());
  if (is.spilled) lane.retire_record(*this);
  overwritten ? lane.retire_overwritten(this) : lane.retire(this);
}

std::string_view Object::gather(std::string& scratch) const {
  scratch.clear();
  scratch.reserve(value_bytes());
  visit_value([&](std::string_view part) { scratch.append(part); });
  return scratch;
}

void PieceFetcher::fetch() {
  constexpr int kFetchedPieces = 3;
  for (int fetched = 1; !next_.empty(); ++fetched) {
    for (const auto& [piece, value_bytes] : next_)
      prefetch_bytes(piece, std::min(sizeof(Piece) + value_bytes, most_bytes_));
    if (fetched == kFetchedPieces) return;
    std::size_t count = 0;
    for (const auto [piece, value_bytes] : next_) {
      next_[count] = {piece->next.load(), value_bytes - piece->size.load()};
      count += next_[count].piece != nullptr ? 1 : 0;
    }
    next_.resize(count);
  }
}

bool has_checksum_of(std::uint64_t hash, const Object& object) {
  if (object.spilled()) return !object.is_unreadable();
  std::uint32_t checksum = protocol::object_checksum(hash, {});
  object.visit_value([&](std::string_view part) { checksum = crc32c(part, checksum); });
  return checksum == object.checksum();
}

bool is_sound(const Write& write) {
  if (write.erased) return true;
  if (write.stub != nullptr) return !write.stub->is_unreadable();
  std::uint32_t checksum = protocol::object_checksum(write.hash, {});
  write.visit_value([&](std::string_view part) { checksum = crc32c(part, checksum); });
  return checksum == write.checksum;
}

}  // namespace farheap::server
