#include "sim/world/simulated_disk.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "server/disk/format.hpp"

namespace farheap::sim {
namespace {

constexpr std::size_t kSectorBytes = 512;

}  // namespace

void SimulatedDisk::request(Change change) {
  if (on_mark_request && change.file.starts_with("synced-")) {
    waiting_marks_.push_back(std::move(change));
    return on_mark_request();
  }
  waiting_.push_back(std::move(change));
  if (on_request) on_request();
}

bool SimulatedDisk::step() {
  if (waiting_.empty()) return false;
  const auto oldest =
      std::ranges::find(waiting_, waiting_[below(waiting_.size())].file, &Change::file);
  const Change change = std::move(*oldest);
  waiting_.erase(oldest);
  change.done(change.make());
  return true;
}

bool SimulatedDisk::step_mark() {
  if (waiting_marks_.empty()) return false;
  const Change change = std::move(waiting_marks_.front());
  waiting_marks_.pop_front();
  change.done(change.make());
  return true;
}

void SimulatedDisk::finish() {
  while (step() || step_mark()) {
  }
}

void SimulatedDisk::abandon() {
  waiting_.clear();
  waiting_marks_.clear();
}

void SimulatedDisk::append(const std::string& file, std::string_view bytes, Done done) {
  const auto make = [this, file, bytes] {
    FARHEAP_CHECK(bytes.size() % server::kDiskBlockBytes == 0);
    if (next_append_error_) return std::exchange(next_append_error_, {});
    File& stored = files_[file];
    if (used_bytes() + bytes.size() > capacity_bytes_) {
      return std::make_error_code(std::errc::no_space_on_device);
    }
    stored.bytes += bytes;
    written_bytes_ += bytes.size();
    return std::error_code();
  };
  request({file, make, std::move(done)});
}

void SimulatedDisk::sync(const std::string& file, Done done) {
  const auto make = [this, file] {
    File& stored = files_.at(file);
    const bool fails = std::exchange(fails_next_sync_, false) || fails_for(file);
    for (std::size_t at = stored.synced_bytes.value_or(0); fails && at < stored.bytes.size();
         at += kSectorBytes) {
      spoil_sector(stored.bytes, at);
    }
    stored.synced_bytes = stored.bytes.size();
    return fails ? std::make_error_code(std::errc::io_error) : std::error_code();
  };
  request({file, make, std::move(done)});
}

void SimulatedDisk::rename(const std::string& file, const std::string& to, Done done) {
  const auto make = [this, file, to] {
    files_[to] = std::move(files_.at(file));
    files_.erase(file);
    return std::error_code();
  };
  request({file, make, std::move(done)});
}

void SimulatedDisk::remove(const std::string& file, Done done) {
  const auto make = [this, file] {
    if (fails_for(file)) return std::make_error_code(std::errc::io_error);
    files_.erase(file);
    return std::error_code();
  };
  request({file, make, std::move(done)});
}

void SimulatedDisk::in_background(std::function<void()> reads) {
  request({"", [reads = std::move(reads)] { return reads(), std::error_code(); },
           [](std::error_code /*error*/) {}});
}

bool SimulatedDisk::fails_for(const std::string& file) const {
  return fails_checkpoints && file.ends_with(server::disk_format::kUnfinishedSuffix);
}

std::map<std::string, std::uint64_t> SimulatedDisk::list() {
  std::map<std::string, std::uint64_t> sizes;
  for (const auto& [name, file] : files_) sizes[name] = file.bytes.size();
  return sizes;
}

void SimulatedDisk::read(const std::string& file, std::uint64_t offset, std::span<char> into) {
  if (unreadable_prefix_ && file.starts_with(*unreadable_prefix_))
    throw server::Unreadable("cannot read " + file);
  const std::string& bytes = files_.at(file).bytes;
  const std::size_t count = bytes.copy(into.data(), into.size(), std::min(offset, bytes.size()));
  std::ranges::fill(into.subspan(count), 0);
}

void SimulatedDisk::cut_power() {
  abandon();
  std::erase_if(files_,
                [this](const auto& file) { return !file.second.synced_bytes && below(2) == 0; });
  for (auto& [name, file] : files_) tear(file);
}

void SimulatedDisk::tear(File& file) {
  const std::size_t synced = file.synced_bytes.value_or(0);
  if (below(2) == 0) file.bytes.resize(synced + below(file.bytes.size() - synced + 1));
  const std::uint64_t lost_in_eight = below(9);
  for (std::size_t at = synced; at < file.bytes.size(); at += kSectorBytes) {
    if (below(8) < lost_in_eight) spoil_sector(file.bytes, at);
  }
  file.synced_bytes = file.bytes.size();
}

void SimulatedDisk::spoil_sector(std::string& bytes, std::size_t offset) {
  const bool with_garbage = below(4) == 0;
  for (std::size_t at = offset; at < std::min(offset + kSectorBytes, bytes.size()); ++at) {
    bytes[at] = with_garbage ? static_cast<char>(random_()) : '\0';
  }
}

SimulatedDisk::Image SimulatedDisk::image() const {
  Image image;
  for (const auto& [name, file] : files_) {
    if (file.synced_bytes) image[name] = file.bytes.substr(0, *file.synced_bytes);
  }
  return image;
}

void SimulatedDisk::restore(const Image& image) {
  abandon();
  files_.clear();
  for (const auto& [name, bytes] : image) files_[name] = {bytes, bytes.size()};
}

bool SimulatedDisk::corrupt(std::string_view prefix) {
  std::vector<std::string*> candidates;
  for (auto& [name, file] : files_) {
    if (name.starts_with(prefix) && !file.bytes.empty()) candidates.push_back(&file.bytes);
  }
  if (candidates.empty()) return false;
  std::string& bytes = *candidates[below(candidates.size())];
  // Most of a small batch is padding, where damage would show nothing.
  const std::size_t used = bytes.find_last_not_of('\0', below(bytes.size()));
  const std::size_t at = used == std::string::npos ? 0 : used;
  if (below(2) == 0) {
    bytes[at] = static_cast<char>(bytes[at] ^ (1 << below(8)));
  } else {
    spoil_sector(bytes, at / kSectorBytes * kSectorBytes);
  }
  return true;
}

void SimulatedDisk::garble_end_of_log() {
  const auto newest = std::find_if(files_.rbegin(), files_.rend(), [](const auto& file) {
    return file.first.starts_with("log") && !file.second.bytes.empty();
  });
  if (newest == files_.rend()) return;
  std::string& bytes = newest->second.bytes;
  const std::size_t from = below(bytes.size()) / server::kDiskBlockBytes * server::kDiskBlockBytes;
  for (std::size_t at = from; at < bytes.size(); at += kSectorBytes) spoil_sector(bytes, at);
}

std::uint64_t SimulatedDisk::used_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& [name, file] : files_) bytes += file.bytes.size();
  return bytes;
}

}  // namespace farheap::sim
