#include "server/startup_pages.hpp"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstddef>
#include <cstdint>
#include <span>

namespace farheap::server {
namespace {

int drop_read_only_pages(dl_phdr_info* file, std::size_t /*size*/, void* /*data*/) {
  const auto page = static_cast<std::uintptr_t>(::getpagesize());
  for (const auto& segment : std::span(file->dlpi_phdr, file->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    const std::uintptr_t start = file->dlpi_addr + segment.p_vaddr;
    const std::uintptr_t from = (start + page - 1) / page * page;
    const std::uintptr_t to = (start + segment.p_filesz) / page * page;
    if (from < to) ::madvise(reinterpret_cast<void*>(from), to - from, MADV_DONTNEED);
  }
  return 0;
}

}  // namespace

void drop_startup_pages() { ::dl_iterate_phdr(drop_read_only_pages, nullptr); }

}  // namespace farheap::server
