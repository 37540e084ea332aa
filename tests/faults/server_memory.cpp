#include "faults/server_memory.hpp"

#include <fcntl.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/file_descriptor.hpp"
#include "base/system_error.hpp"
#include "base/units.hpp"

namespace farheap::faults {
namespace {

const std::uint64_t kPageBytes = ::getpagesize();

// A sanitizer's shadow memory and quarantine need this margin at least.
#ifdef FARHEAP_SANITIZED
constexpr std::uint64_t kLeastMarginBytes = kGiB;
#else
constexpr std::uint64_t kLeastMarginBytes = 0;
#endif

std::string proc_file(pid_t pid, const char* name) {
  return "/proc/" + std::to_string(pid) + "/" + name;
}

FileDescriptor open_memory(pid_t pid) {
  FileDescriptor memory(::open(proc_file(pid, "mem").c_str(), O_RDWR | O_CLOEXEC));
  if (!memory) throw_errno("cannot open the server's memory");
  return memory;
}

// Only those in memory: a server reserves far more addresses than it uses.
std::vector<std::uint64_t> writable_pages(pid_t pid) {
  constexpr std::uint64_t kPresent = std::uint64_t{1} << 63;
  const FileDescriptor page_map(::open(proc_file(pid, "pagemap").c_str(), O_RDONLY | O_CLOEXEC));
  std::vector<std::uint64_t> pages;
  std::ifstream maps(proc_file(pid, "maps"));
  for (std::string line; std::getline(maps, line);) {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
    char dash = 0;
    std::string rights;
    std::istringstream(line) >> std::hex >> begin >> dash >> end >> rights;
    // Anything larger is a sanitizer's shadow.
    if (!rights.starts_with("rw") || end - begin > 64 * kGiB) continue;
    std::vector<std::uint64_t> entries((end - begin) / kPageBytes);
    if (::pread(page_map.get(), entries.data(), entries.size() * sizeof kPresent,
                static_cast<off_t>(begin / kPageBytes * sizeof kPresent)) < 0) {
      throw_errno("cannot read the server's page map");
    }
    for (std::size_t i = 0; i < entries.size(); ++i) {
      if ((entries[i] & kPresent) != 0) pages.push_back(begin + i * kPageBytes);
    }
  }
  return pages;
}

}  // namespace

::testing::AssertionResult stayed_within(pid_t server, std::uint64_t capacity_bytes,
                                         std::uint64_t margin_bytes) {
  std::ifstream status(proc_file(server, "status"));
  std::string word;
  while (status >> word && word != "VmHWM:") {
  }
  std::uint64_t peak_kib = 0;
  if (status >> peak_kib &&
      peak_kib * kKiB <= capacity_bytes + std::max(margin_bytes, kLeastMarginBytes))
    return ::testing::AssertionSuccess();
  return ::testing::AssertionFailure() << "the server's peak was " << format_bytes(peak_kib * kKiB);
}

std::vector<std::uint64_t> find_in_memory(pid_t server, std::string_view bytes) {
  const FileDescriptor memory = open_memory(server);
  std::vector<std::uint64_t> addresses;
  std::string piece(kPageBytes + bytes.size() - 1, '\0');
  for (const std::uint64_t page : writable_pages(server)) {
    const ssize_t count =
        ::pread(memory.get(), piece.data(), piece.size(), static_cast<off_t>(page));
    const std::string_view text(piece.data(), std::max<ssize_t>(count, 0));
    for (auto at = text.find(bytes); at != std::string_view::npos; at = text.find(bytes, at + 1))
      addresses.push_back(page + at);
  }
  return addresses;
}

void overwrite_memory(pid_t server, std::uint64_t address, std::string_view bytes) {
  if (::pwrite(open_memory(server).get(), bytes.data(), bytes.size(), static_cast<off_t>(address)) <
      0) {
    throw_errno("cannot write the server's memory");
  }
}

}  // namespace farheap::faults
