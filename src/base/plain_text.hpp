// Text for machines, which means the same whatever locale the program has set.
// scripts/check_process_state.py looks for other ways to parse or print it.
#pragma once

#include <clocale>
#include <filesystem>
#include <sstream>
#include <string>

namespace farheap {

/// A small file's bytes. Empty if it cannot be read.
std::string read_text(const std::filesystem::path& file);

/// For `>>` and `std::getline`.
std::istringstream plain_stream(std::string text);

/// Gives this thread the "C" locale, for another library's calls. It must not last across a wait.
class PlainLocale {
 public:
  PlainLocale();
  PlainLocale(const PlainLocale&) = delete;
  PlainLocale& operator=(const PlainLocale&) = delete;
  ~PlainLocale() { uselocale(before_); }

 private:
  locale_t before_;
};

}  // namespace farheap
