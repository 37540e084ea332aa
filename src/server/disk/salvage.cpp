#include "server/disk/salvage.hpp"

#include <spdlog/spdlog.h>

#include <exception>

#include "server/disk/object_coder.hpp"

namespace farheap::server {

Salvage::Salvage(Log& log, Log::CopyName copy, Values wanted)
    : disk_(log.disk()),
      salt_(log.salt()),
      copy_(copy),
      files_(log.files_of(copy)),
      values_(std::move(wanted)),
      missing_count_(values_.size()) {}

bool Salvage::go_on() {
  if (is_reading_) return true;
  if (missing_count_ == 0 || (!reader_ && next_file_ == files_.size())) return false;
  is_reading_ = true;
  disk_.in_background([self = shared_from_this()] {
    self->read_window();
    self->is_reading_ = false;
  });
  return true;
}

void Salvage::read_window() {
  try {
    if (!reader_) {
      reader_.emplace(disk_, salt_, std::vector{files_[next_file_++]}, kWindowBytes,
                      std::launch::deferred);
    }
    const std::span<const disk_format::Entry> entries = reader_->next();
    for (const disk_format::Entry& entry : entries) search(entry);
    if (entries.empty()) reader_.reset();
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
    has_failed_ = true;
    reader_.reset();
  }
}

void Salvage::search(const disk_format::Entry& entry) {
  if (entry.copy != copy_ || (entry.kind != Log::Kind::kMerged && entry.kind != Log::Kind::kKept))
    return;
  protocol::WireReader reader(entry.body);
  if (entry.kind == Log::Kind::kMerged) {
    disk_format::Merged merged;
    protocol::Extent extent;
    if (!reader.get(merged) || !disk_format::ExtentChange::apply(reader, extent)) return;
  }
  ObjectCoder coder;
  for (std::string_view objects = reader.rest(); !objects.empty();) {
    protocol::ContainerId container = 0;
    Write write;
    if (!coder.take(objects, container, write)) return;
    const auto wanted = values_.find({container, write.version});
    if (wanted == values_.end() || wanted->second || write.erased) continue;
    write.hash = protocol::key_hash(protocol::container_seed(copy_.heap, container), write.key);
    if (!is_sound(write)) continue;
    wanted->second =
        Value{write.hash, std::string(write.key), std::string(write.value), write.checksum};
    --missing_count_;
  }
}

}  // namespace farheap::server
