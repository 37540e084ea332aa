#include "base/plain_text.hpp"

#include <fstream>
#include <locale>
#include <utility>

#include "base/uncancellable.hpp"

namespace farheap {

std::string read_text(const std::filesystem::path& file) {
  const Uncancellable uncancellable;
  std::ifstream input(file);
  input.imbue(std::locale::classic());
  std::ostringstream text;
  text << input.rdbuf();
  return std::move(text).str();
}

std::istringstream plain_stream(std::string text) {
  std::istringstream stream(std::move(text));
  stream.imbue(std::locale::classic());
  return stream;
}

PlainLocale::PlainLocale() {
  static const locale_t kPlain = newlocale(LC_ALL_MASK, "C", nullptr);  // NOLINT(*-misplaced-const)
  before_ = uselocale(kPlain);
}

}  // namespace farheap
