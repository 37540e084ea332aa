// Opens the files of `heap export` and `heap import`. "-" is the standard stream.
#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <string>

namespace farheap::cli {

inline constexpr const char* kStandardStream = "-";

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

File open_for_reading(const std::string& path);

/// A file that has its name only once it is whole and on disk. It never replaces another.
class NewFile {
 public:
  explicit NewFile(const std::string& path);
  NewFile(const NewFile&) = delete;
  NewFile& operator=(const NewFile&) = delete;
  /// Removes it, unless it was committed.
  ~NewFile();

  std::FILE* get() const { return file_.get(); }
  /// Call it after `fflush`.
  void commit();

 private:
  void check_absent() const;

  std::filesystem::path path_;
  /// Empty if there is nothing to rename or remove.
  std::filesystem::path partial_;
  File file_;
};

}  // namespace farheap::cli
