// Zeroed anonymous memory straight from the kernel. It costs nothing until it is touched.
//
// The child of a `fork()` sees zeros in it. Were it shared, each page that the parent then wrote
// would be copied, which could double the parent's memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

namespace farheap {

inline constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;

/// Faults in memory that is about to be written in full, in huge pages where it spans them. That is
/// several times faster than a fault for each small page. It leaves small ranges alone.
void prepare_to_fill(char* begin, std::size_t bytes);
/// Appends to a string that has room for `final_bytes` and will grow to that. It prepares each huge
/// page on reaching it, but only once the string holds an eighth of what that costs.
void append_to_large(std::string& text, std::string_view more, std::size_t final_bytes);
/// Frees a string. A large one's pages go back to the kernel, since `malloc` would keep them for
/// the thread that made it.
void free_large(std::string& text);

class Mapping {
 public:
  /// Huge pages spare TLB misses, but the first touch of each one costs its whole 2 MiB.
  enum class Pages : std::uint8_t { kHuge, kSmall };
  /// `kAddresses` only sets addresses aside, for an `OpenRange` to make usable.
  enum class Use : std::uint8_t { kAll, kAddresses };

  Mapping() = default;
  /// A mapping of a huge page or more starts on a huge page's boundary. Throws Error.
  explicit Mapping(std::size_t bytes, Pages pages = Pages::kHuge, Use use = Use::kAll);
  Mapping(Mapping&& other) noexcept { *this = std::move(other); }
  Mapping& operator=(Mapping&& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Mapping();

  char* data() const { return data_; }
  std::size_t size() const { return bytes_; }

  /// Gives the child of a `fork()` a copy, as with ordinary memory.
  void keep_on_fork() const;
  /// Faults a range in now, so that a hot path never has to. Its contents are unchanged.
  void populate(std::size_t offset, std::size_t bytes) const;
  /// The same by ordinary faults. Since Linux 6.4, those do not hold up a `malloc` that needs more
  /// memory in another thread, as `populate` does.
  void touch(std::size_t offset, std::size_t bytes) const;
  /// Gives the whole pages within a range back to the kernel. They read as zero afterwards.
  void release(std::size_t offset, std::size_t bytes) const;

 private:
  char* data_ = nullptr;
  std::size_t bytes_ = 0;
};

/// The usable start of a range of set-aside addresses. `mlockall` fills all that is usable, so a
/// table that could grow to be large opens only what it needs. One thread at a time may use it.
class OpenRange {
 public:
  OpenRange(const Mapping& mapping, std::size_t offset, std::size_t bytes)
      : begin_(mapping.data() + offset), most_bytes_(bytes) {}
  explicit OpenRange(const Mapping& mapping) : OpenRange(mapping, 0, mapping.size()) {}

  /// Makes at least this much usable, for good.
  void extend_to(std::size_t bytes);

 private:
  char* begin_;
  std::size_t most_bytes_;
  std::size_t open_bytes_ = 0;
};

}  // namespace farheap
