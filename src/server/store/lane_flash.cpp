// How a lane gives a stub's value to whoever reads it.
#include "server/store/lane.hpp"
#include "server/store/object.hpp"
#include "server/store/store.hpp"

namespace farheap::server {
namespace {

/// Beyond this, the lane must quiesce before it loads more.
constexpr std::size_t kMostLoadedBytes = std::size_t{2} << 20;

}  // namespace

RecordReader::Result Lane::read_record(const Object& stub, Access access) {
  const std::optional<RecordName> name = stub.record();
  if (!name) return {RecordReader::Status::kDamaged};
  const RecordReader::Result result = flash_->reader.read(*name, access, stub.is_unreadable());
  if (result.status == RecordReader::Status::kAwaited) return result;
  const bool succeeded = result.status == RecordReader::Status::kLoaded;
  if (!succeeded && !stub.is_unreadable()) flash_->unreadable_values.add(1);
  stub.note_read(succeeded);
  return result;
}

const Object* Lane::load_stub(const Object& stub, Access access) {
  if (loaded_bytes_ >= kMostLoadedBytes) return flash_->reader.note_progress(), nullptr;
  const auto [status, value] = read_record(stub, access);
  if (status == RecordReader::Status::kAwaited) return nullptr;
  if (status != RecordReader::Status::kLoaded && flash_->space.is_failing()) return nullptr;
  const Object::Header is = stub.header();
  Write write{
      .key = stub.key(is), .value = value.bytes, .version = is.version, .checksum = value.checksum};
  if (status != RecordReader::Status::kLoaded) {
    write.value = unread_value(is.value_bytes);
    if (status == RecordReader::Status::kFailed) write.checksum = kUnreadChecksum;
    ++flash_->corrupt_loads;
  }
  Object* loaded = Object::make(*this, 0, write);
  loaded_.push_back(loaded);
  for (Piece* piece = loaded->pieces(); piece != nullptr; piece = piece->next.load())
    loaded_.push_back(piece);
  loaded_bytes_ += is.footprint();
  return loaded;
}

bool Lane::prefetch(const Object& object, Access access) {
  if (!object.spilled()) return true;
  const std::optional<RecordName> name = object.record();
  return !name || flash_->reader.prefetch(*name, access);
}

void Lane::free_loaded() {
  Arena::free(store_.pages_, loaded_);
  loaded_.clear();
  loaded_bytes_ = 0;
}

void Lane::retire_record(const Object& stub) {
  flash_->spilled_bytes.add(-std::int64_t{stub.value_bytes()});
  // A place that has lost a bit names no block, so its record is held for good.
  if (const auto name = stub.record()) open_.records.emplace_back(name->place, name->value_bytes);
}

}  // namespace farheap::server
