#include "runtime/types/program_codecs.hpp"

#include <fmt/core.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <atomic>
#include <mutex>
#include <set>

#include "farheap/object_space.hpp"
#include "farheap/storable.hpp"

namespace farheap::runtime {
namespace {

struct ProgramCodecs {
  std::mutex mutex;
  std::set<std::string, std::less<>> hiding;
  std::set<std::string, std::less<>> vouched_for;
};

// Never destroyed, since heaps are used while the program exits.
ProgramCodecs& program_codecs() {
  static auto& codecs = *new ProgramCodecs;
  return codecs;
}

constinit std::atomic<bool> any_codec_hides_pointers{false};

}  // namespace

std::string fit_for_a_key(std::string_view type) {
  constexpr std::size_t kHashDigits = 32;
  if (type.size() <= kMaxKeyBytes) return std::string(type);
  const XXH128_hash_t hash = XXH3_128bits(type.data(), type.size());
  return fmt::format("{}{:016x}{:016x}", type.substr(0, kMaxKeyBytes - kHashDigits), hash.high64,
                     hash.low64);
}

bool program_hides_pointers() { return any_codec_hides_pointers; }

std::vector<std::string> codecs_that_hide_pointers() {
  ProgramCodecs& codecs = program_codecs();
  const std::lock_guard lock(codecs.mutex);
  return {codecs.hiding.begin(), codecs.hiding.end()};
}

bool program_vouches_for_old_values(std::string_view type) {
  ProgramCodecs& codecs = program_codecs();
  const std::lock_guard lock(codecs.mutex);
  const std::string name = fit_for_a_key(type);
  return codecs.vouched_for.contains(name) && !codecs.hiding.contains(name);
}

}  // namespace farheap::runtime

bool farheap::detail::note_codec(const std::type_info& type, bool hides_pointers,
                                 bool vouches_for_old_values) {
  runtime::ProgramCodecs& codecs = runtime::program_codecs();
  const std::lock_guard lock(codecs.mutex);
  const std::string name = runtime::fit_for_a_key(type.name());
  if (vouches_for_old_values) codecs.vouched_for.insert(name);
  if (hides_pointers) codecs.hiding.insert(name);
  if (hides_pointers) runtime::any_codec_hides_pointers = true;
  return true;
}
