#include "server/startup_pages.hpp"

#include <fcntl.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/file_descriptor.hpp"

namespace farheap::server {
namespace {

/// Any other page would not come back as it is: a debugger or a loader may have written to it, or
/// put a copy in its place.
bool is_files_own_page(std::uint64_t page_map_entry) { return (page_map_entry >> 61 & 1) != 0; }

int drop_read_only_pages(dl_phdr_info* file, std::size_t /*size*/, void* page_map) {
  const auto page = static_cast<std::uintptr_t>(::getpagesize());
  for (const auto& segment : std::span(file->dlpi_phdr, file->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    const std::uintptr_t start = file->dlpi_addr + segment.p_vaddr;
    const std::uintptr_t first = (start + page - 1) / page;
    // What cannot be read stays zero, and so is kept.
    std::vector<std::uint64_t> entries(std::max((start + segment.p_filesz) / page, first) - first);
    if (::pread(static_cast<FileDescriptor*>(page_map)->get(), entries.data(),
                std::span(entries).size_bytes(),
                static_cast<off_t>(first * sizeof(std::uint64_t))) < 0) {
      continue;
    }
    for (auto to = entries.begin(); to != entries.end();) {
      const auto from = std::find_if(to, entries.end(), is_files_own_page);
      to = std::find_if_not(from, entries.end(), is_files_own_page);
      ::madvise(reinterpret_cast<void*>((first + (from - entries.begin())) * page),
                (to - from) * page, MADV_DONTNEED);
    }
  }
  return 0;
}

}  // namespace

void drop_startup_pages() {
  FileDescriptor page_map(::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  ::dl_iterate_phdr(drop_read_only_pages, &page_map);
}

}  // namespace farheap::server
