// The public handle to a space, and its write pin. The two hot calls are in heap/space_pin.cpp.
#include "farheap/object_space.hpp"

#include <utility>

#include "base/fork.hpp"
#include "farheap/detail/steps.hpp"
#include "runtime/heap/lost_keys.hpp"
#include "runtime/heap/open_heap.hpp"
#include "runtime/heap/scan.hpp"
#include "runtime/heap/write_visit.hpp"
#include "runtime/memory/abandoned_pins.hpp"

namespace farheap {
namespace {

runtime::OpenHeap& open_heap_of(const ObjectSpace& handle) {
  unwrap(handle).check_open();
  return unwrap(handle).heap();
}

// One of the program's calls on a write pin.
class PinCall : runtime::WriteVisit {
 public:
  explicit PinCall(detail::WritePinState& pin) : WriteVisit(pin) {
    if (is_revoked()) [[unlikely]]
      throw UsageError("this write guard was given up at the exit, since others needed its object");
  }
};

}  // namespace

void detail::throw_partly_done(const Unavailable& cause) {
  throw OutcomeUnknown(std::string(cause.what()) +
                       "; the call has made some of its changes, and they stay");
}

void detail::throw_empty_handle() {
  throw UsageError(
      "this farheap handle or guard is empty: it was default-constructed, moved from or reset, or "
      "its object does not exist");
}

runtime::Space& WritePin::open_space() const {
  if (table_ == nullptr) detail::throw_empty_handle();
  space_->check_open();
  return *space_;
}

void WritePin::copy_old_value() {
  if (table_ == nullptr) return;
  const PinCall call(*this);
  space_->keep_old_value(*this);
}

void WritePin::keep_old_size() {
  if (table_ == nullptr || kept_ != Kept::kNothing) return;
  const PinCall call(*this);
  space_->keep_old_size(*this);
}

void WritePin::begin_change() {
  const PinCall call(*this);
  mark_changed();
}

void WritePin::mark_changed() noexcept {
  changed_ = true;
  if (table_ != nullptr) table_->note_change(slot_);
}

void WritePin::assign(std::string_view value) {
  const PinCall call(*this);
  open_space().resize(*this, value.size(), value);
}

void WritePin::resize(std::size_t size_bytes) {
  const PinCall call(*this);
  open_space().resize(*this, size_bytes, view().substr(0, size_bytes));
}

void WritePin::erase() {
  const PinCall call(*this);
  open_space().erase(*this);
}

void WritePin::save_first() {
  const PinCall call(*this);
  open_space().wait_for_outbox();
  space_->save_first(*this);
}

void WritePin::erase_last() {
  const PinCall call(*this);
  open_space().erase_last(*this);
}

void WritePin::release() noexcept {
  const runtime::WriteVisit visit(*this);
  if (!visit.is_revoked()) [[likely]] {
    space_->end_write(*this);
  } else {
    if (changed_) runtime::AbandonedPins::note_lost_write();
    table_ = nullptr;
  }
  bytes_ = {};
}

void ObjectSpace::put(std::string_view key, std::string_view value, Access access) const {
  unwrap(*this).overwrite(key, value, access);
}

std::optional<WritePin> ObjectSpace::write_if_local(std::string_view key) const {
  return unwrap(*this).write_if_local(key);
}

bool ObjectSpace::insert(std::string_view key, std::string_view value) const {
  return unwrap(*this).assign_if(/*exists=*/false, key, value);
}

bool ObjectSpace::replace(std::string_view key, std::string_view value) const {
  return unwrap(*this).assign_if(/*exists=*/true, key, value);
}

void ObjectSpace::erase(std::string_view key) const {
  unwrap(*this).overwrite(key, std::nullopt, Access::kOnce).erase();
}

void ObjectSpace::put_first(std::string_view key, std::string_view value, Access access) const {
  unwrap(*this).check_open();
  unwrap(*this).wait_for_outbox();
  WritePin pin = unwrap(*this).overwrite(key, value, access);
  unwrap(*this).save_first(pin);
}

void ObjectSpace::erase_last(std::string_view key) const {
  unwrap(*this).check_open();
  unwrap(*this).wait_to_erase_last();
  unwrap(*this).overwrite(key, std::nullopt, Access::kOnce).erase_last();
}

std::uint64_t ObjectSpace::prefetch(std::span<const std::string_view> keys, Access access) const {
  unwrap(*this).watch().stop(keys.size());
  return unwrap(*this).prefetch(keys, access);
}

bool ObjectSpace::is_local(std::string_view key) const { return unwrap(*this).is_local(key); }

void ObjectSpace::evict(std::string_view key) const { unwrap(*this).evict(key); }

std::uint64_t ObjectSpace::count() const { return unwrap(*this).count(); }

bool ObjectSpace::empty() const { return unwrap(*this).is_empty(); }

ObjectScan ObjectSpace::scan(bool keys_only) const {
  return ObjectScan(std::make_unique<runtime::Scan>(unwrap(*this), keys_only, space_));
}

void ObjectSpace::clear() const { unwrap(*this).clear(); }

std::uint64_t ObjectSpace::new_id() const {
  runtime::Catalog& catalog = open_heap_of(*this).catalog();
  return runtime::first_sound_id(unwrap(*this), [&] { return catalog.new_id(); });
}

ObjectSpace ObjectSpace::make_temporary() const {
  return open_heap_of(*this).catalog().make_temporary();
}

std::size_t ObjectSpace::local_budget_bytes() const {
  return open_heap_of(*this).engine().store().arena.limit_bytes();
}

std::shared_ptr<void> ObjectSpace::reserve_local(std::size_t bytes) const {
  runtime::OpenHeap& heap = open_heap_of(*this);
  using Held = std::pair<std::shared_ptr<runtime::OpenHeap>, std::shared_ptr<void>>;
  return make_shared_in_process<Held>(heap.shared_from_this(),
                                      heap.engine().reserve(bytes, heap.timeout()));
}

SpaceAttachment::SpaceAttachment(const ObjectSpace& space)
    : space_(unwrap(space).unowned_handle()) {}

std::shared_ptr<SpaceAttachment> ObjectSpace::attachment(
    FunctionRef<std::shared_ptr<SpaceAttachment>()> make) const {
  // Nothing tells when the program's own container has changes that only its attachment knows of.
  open_heap_of(*this).barrier().plain_writes().lose_track();
  return unwrap(*this).attachment(make);
}

ObjectScan::ObjectScan(std::unique_ptr<runtime::Scan> scan) : scan_(std::move(scan)) {}
ObjectScan::ObjectScan(ObjectScan&& other) noexcept = default;
ObjectScan& ObjectScan::operator=(ObjectScan&& other) noexcept = default;
ObjectScan::~ObjectScan() = default;

runtime::Scan& ObjectScan::scan() const {
  if (!scan_) detail::throw_empty_handle();
  return *scan_;
}

bool ObjectScan::next() { return scan().next(); }
std::string_view ObjectScan::key() const { return scan().key(); }
std::string_view ObjectScan::value() const { return scan().value(); }

}  // namespace farheap
