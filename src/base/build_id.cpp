#include "base/build_id.hpp"

#include <elf.h>
#include <link.h>
#include <sys/auxv.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <set>
#include <span>
#include <string_view>

namespace farheap {
namespace {

using NoteHeader = ElfW(Nhdr);

// Empty if it has none.
std::string_view build_id_among(std::string_view notes, std::size_t alignment) {
  const auto padded = [&](std::size_t size) {
    return (size + alignment - 1) / alignment * alignment;
  };
  constexpr std::string_view kOwner(ELF_NOTE_GNU, sizeof ELF_NOTE_GNU);
  for (NoteHeader note; notes.size() >= sizeof note;) {
    std::memcpy(&note, notes.data(), sizeof note);
    const std::size_t content_at = padded(sizeof note + note.n_namesz);
    if (content_at > notes.size()) break;
    if (note.n_type == NT_GNU_BUILD_ID && notes.substr(sizeof note, note.n_namesz) == kOwner)
      return notes.substr(content_at, note.n_descsz);
    notes.remove_prefix(std::min(notes.size(), padded(content_at + note.n_descsz)));
  }
  return {};
}

std::string_view build_id_of(const dl_phdr_info& object) {
  for (const auto& segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    if (segment.p_type != PT_NOTE) continue;
    const auto* start = reinterpret_cast<const char*>(object.dlpi_addr + segment.p_vaddr);
    const std::size_t alignment = std::max<std::size_t>(segment.p_align, alignof(NoteHeader));
    const std::string_view id = build_id_among({start, segment.p_memsz}, alignment);
    if (!id.empty()) return id;
  }
  return {};
}

}  // namespace

std::optional<std::string> build_id() {
  std::set<std::string> ids;
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t /*size*/, void* found) {
        const bool is_kernels = object->dlpi_addr == getauxval(AT_SYSINFO_EHDR);
        if (!is_kernels) static_cast<decltype(ids)*>(found)->emplace(build_id_of(*object));
        return 0;
      },
      &ids);
  if (ids.contains("")) return std::nullopt;
  std::string all;
  for (const std::string& id : ids) all += id;
  const XXH128_hash_t digest = XXH3_128bits(all.data(), all.size());
  return std::string(reinterpret_cast<const char*>(&digest), sizeof digest);
}

}  // namespace farheap
