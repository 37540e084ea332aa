#include "scenarios/big_heap/ledger.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <algorithm>
#include <array>
#include <atomic>
#include <filesystem>

#include "base/file_descriptor.hpp"
#include "base/system_error.hpp"
#include "farheap/errors.hpp"

namespace farheap::bench::big_heap {
namespace {

constexpr int kVersionBits = 8 * sizeof(Checker::Version);

std::span<char> map_shared(const FileDescriptor& file, std::size_t bytes) {
  void* data =
      ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file.get(), 0);
  if (data == MAP_FAILED) throw_errno("cannot map the ledger");
  return {static_cast<char*>(data), bytes};
}

}  // namespace

// The versions follow it.
struct Ledger::Head {
  std::uint64_t keys;
  std::uint64_t value_bytes;
  std::atomic<std::uint64_t> noted;
  /// One more than a rank, and then its version. Zero if the process died before filling it in.
  std::array<std::atomic<std::uint64_t>, std::size_t{1} << 20> writes;

  static std::size_t file_bytes(std::uint64_t keys) {
    return sizeof(Head) + (keys * sizeof(Checker::Version));
  }
};

Ledger Ledger::create(const std::string& path, std::uint64_t keys, std::uint64_t value_bytes) {
  if (keys == 0) throw InvalidArgument("--objects must be at least 1");
  const FileDescriptor file(
      path.empty() ? ::memfd_create("ledger", MFD_CLOEXEC)
                   : ::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  const std::size_t bytes = Head::file_bytes(keys);
  if (!file || ::fallocate(file.get(), 0, 0, static_cast<off_t>(bytes)) != 0) {
    throw_errno("cannot make the ledger " + path);
  }
  const std::span<char> memory = map_shared(file, bytes);
  auto& head = *reinterpret_cast<Head*>(memory.data());
  head.keys = keys;
  head.value_bytes = value_bytes;
  return Ledger(memory);
}

Ledger Ledger::open(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file) throw_errno("cannot open the ledger " + path);
  const std::size_t bytes = std::filesystem::file_size(path);
  std::uint64_t keys = 0;
  if (::read(file.get(), &keys, sizeof keys) != sizeof keys || bytes != Head::file_bytes(keys)) {
    throw InvalidArgument(path + " is not a ledger");
  }
  return Ledger(map_shared(file, bytes));
}

Ledger::~Ledger() { ::munmap(memory_.data(), memory_.size()); }

Ledger::Head& Ledger::head() const { return *reinterpret_cast<Head*>(memory_.data()); }

std::uint64_t Ledger::value_bytes() const { return head().value_bytes; }

std::span<Checker::Version> Ledger::versions() const {
  return {reinterpret_cast<Checker::Version*>(&memory_[sizeof(Head)]), head().keys};
}

bool Ledger::note_unflushed(std::uint64_t rank, Checker::Version version) const {
  const std::uint64_t place = head().noted++;
  if (place >= head().writes.size()) return false;
  head().writes[place] = ((rank + 1) << kVersionBits) | version;
  return true;
}

// A key's first entry was made before any of its writes, so it has the flushed version.
std::vector<Ledger::Unflushed> Ledger::unflushed() const {
  std::vector<std::uint64_t> entries(head().writes.begin(), head().writes.end());
  std::erase(entries, 0);
  std::ranges::stable_sort(entries, {}, [](std::uint64_t entry) { return entry >> kVersionBits; });
  std::vector<Unflushed> keys;
  for (const std::uint64_t entry : entries) {
    const std::uint64_t rank = (entry >> kVersionBits) - 1;
    if (keys.empty() || keys.back().rank != rank) {
      keys.push_back({.rank = rank, .flushed = static_cast<Checker::Version>(entry)});
    }
    ++keys.back().writes;
  }
  return keys;
}

}  // namespace farheap::bench::big_heap
