// Stubs: objects whose values lie on flash.
//
// A stub of a key of one word must fit in 32 bytes, so its place is kept where other objects have
// no use for it. The low bits replace the checksum, beside a parity bit and the mark of a failed
// read. The high bits share the header's field for the size, or follow the key if the size needs
// all of that.
#include <atomic>
#include <cstring>

#include "server/store/lane.hpp"
#include "server/store/object.hpp"

namespace farheap::server {
namespace {

constexpr int kLowPlaceBits = 30;
constexpr std::uint32_t kPlaceParity = 1U << kLowPlaceBits;
constexpr std::uint32_t kUnreadable = kPlaceParity << 1;

}  // namespace

std::string_view unread_value(std::size_t bytes) {
  static const Mapping kZeros(kMostSpilledBytes, Mapping::Pages::kSmall);
  FARHEAP_CHECK(bytes <= kZeros.size());
  return {kZeros.data(), bytes};
}

std::uint32_t Object::stub_word() const {
  // NOLINTNEXTLINE(*-const-cast): C++20 has no atomic view of what is const.
  return std::atomic_ref(const_cast<std::uint32_t&>(checksum_)).load(std::memory_order_relaxed);
}

Object* Object::make_stub(Lane& lane, TableId table, std::string_view key, const RecordName& name) {
  const std::uint64_t units = name.place / FlashSpace::kPlaceAlignment;
  const auto high = static_cast<std::uint16_t>(units >> kLowPlaceBits);
  static_assert(FlashSpace::kMostBytes / FlashSpace::kPlaceAlignment >> kLowPlaceBits <=
                kLongStub >> kShortSizeBits);
  const Header is{name.version, static_cast<std::uint32_t>(key.size()), name.value_bytes, false,
                  true};
  auto* stub = static_cast<Object*>(lane.allocate(is.slot_bytes()));
  stub->label(SlotKind::kObject, table);
  stub->checksum_ = (units % kPlaceParity) | (has_odd_parity(units) ? kPlaceParity : 0);
  const std::uint32_t size_field = is.is_long_stub()
                                       ? kLongStub | name.value_bytes
                                       : (std::uint32_t{high} << kShortSizeBits) | name.value_bytes;
  stub->set_header({name.version, is.key_bytes, size_field, true});
  copy_key(stub->body(), key);
  if (is.is_long_stub()) std::memcpy(stub->body() + key.size(), &high, sizeof high);
  stub->hold_record(lane);
  return stub;
}

Object* Object::copy_stub(Lane& lane, TableId table, std::string_view key) const {
  const Header is = header();
  auto* twin = static_cast<Object*>(lane.allocate(is.slot_bytes()));
  twin->label(SlotKind::kObject, table);
  twin->checksum_ = stub_word();
  twin->header_ = header_;
  std::memcpy(twin->body(), body(), is.slot_bytes() - sizeof(Object));
  copy_key(twin->body(), key);
  return twin;
}

void Object::hold_record(Lane& lane) const {
  lane.flash()->spilled_bytes.add(value_bytes());
  if (const auto name = record())
    lane.flash()->space.hold(name->place, record_bytes(value_bytes()));
}

std::optional<RecordName> Object::record() const {
  const Header is = header();
  const HeaderWord word = Hamming<HeaderWord>::decode(std::bit_cast<HeaderWord>(header_));
  auto high = static_cast<std::uint16_t>(
      (static_cast<std::uint32_t>(word >> kValueAt) % kLongStub) >> kShortSizeBits);
  if (is.is_long_stub()) std::memcpy(&high, body() + is.key_bytes, sizeof high);
  const std::uint32_t low = stub_word();
  const std::uint64_t units = (std::uint64_t{high} << kLowPlaceBits) | (low % kPlaceParity);
  if (has_odd_parity(units) != ((low & kPlaceParity) != 0)) return std::nullopt;
  return RecordName{units * FlashSpace::kPlaceAlignment, is.value_bytes, is.version};
}

bool Object::is_unreadable() const { return (stub_word() & kUnreadable) != 0 || !record(); }

void Object::note_read(bool succeeded) const {
  const std::uint32_t word = stub_word();
  if (((word & kUnreadable) == 0) == succeeded) return;
  // NOLINTNEXTLINE(*-const-cast): the mark is the one thing in a stub that changes.
  std::atomic_ref(const_cast<std::uint32_t&>(checksum_))
      .store(word ^ kUnreadable, std::memory_order_relaxed);
}

}  // namespace farheap::server
