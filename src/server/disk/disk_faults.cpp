#include "server/disk/disk_faults.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <fstream>
#include <random>
#include <thread>
#include <vector>

#include "base/check.hpp"
#include "base/file_descriptor.hpp"

namespace farheap::server {
namespace {

void lose_sectors(const std::filesystem::path& path, std::uint64_t from, std::mt19937_64& random) {
  constexpr std::array<char, 512> kLostSector{};
  std::uint64_t size = std::filesystem::file_size(path);
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const std::uint64_t kept_in_eight = random() % 8;
  for (std::uint64_t at = from; at < size; at += kLostSector.size()) {
    if (random() % 8 < kept_in_eight) continue;
    file.seekp(static_cast<std::streamoff>(at)).write(kLostSector.data(), kLostSector.size());
  }
  file.close();
  if (random() % 2 == 0) size = from + (random() % (size - from));
  std::filesystem::resize_file(path, size);
}

}  // namespace

void DiskFaults::set(std::string_view fault, bool in_force) const {
  if (in_force) {
    const std::ofstream file(folder_ / fault);
  } else {
    std::filesystem::remove(folder_ / fault);
  }
}

void DiskFaults::cut_power(std::uint64_t seed) const {
  std::mt19937_64 random(seed);
  std::vector<std::filesystem::path> paths(std::filesystem::directory_iterator(data_dir_), {});
  std::ranges::sort(paths);
  for (const std::filesystem::path& path : paths) {
    if (!std::filesystem::is_regular_file(path)) continue;
    const std::uint64_t synced = synced_bytes(path.filename());
    if (synced == 0 && random() % 2 == 0) {
      std::filesystem::remove(path);
    } else if (synced < std::filesystem::file_size(path)) {
      lose_sectors(path, synced, random);
    }
    note_removed(path.filename());
  }
}

bool DiskFaults::has(std::string_view fault) const {
  return ::access((folder_ / fault).c_str(), F_OK) == 0;
}

int DiskFaults::before_sync() const {
  while (has(kStuck)) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  if (has(kSlow)) std::this_thread::sleep_for(std::chrono::milliseconds(300));
  return has(kFailingSync) ? EIO : 0;
}

void DiskFaults::note_opening(const std::string& file) const {
  if (::access((data_dir_ / file).c_str(), F_OK) != 0) note_synced(file, 0);
}

void DiskFaults::note_synced(const std::string& file, std::uint64_t bytes) const {
  const FileDescriptor note(
      ::open(note_of(file).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  FARHEAP_CHECK(!note || ::write(note.get(), &bytes, sizeof bytes) == sizeof bytes);
}

void DiskFaults::note_renaming(const std::string& file, const std::string& to) const {
  note_synced(to, synced_bytes(file));
  note_removed(file);
}

void DiskFaults::note_removed(const std::string& file) const { ::unlink(note_of(file).c_str()); }

std::uint64_t DiskFaults::synced_bytes(const std::string& file) const {
  const FileDescriptor note(::open(note_of(file).c_str(), O_RDONLY | O_CLOEXEC));
  std::uint64_t bytes = 0;
  return ::read(note.get(), &bytes, sizeof bytes) == sizeof bytes ? bytes : UINT64_MAX;
}

}  // namespace farheap::server
