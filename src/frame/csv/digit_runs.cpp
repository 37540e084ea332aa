#include "frame/csv/digit_runs.hpp"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <functional>
#include <string>

namespace farheap::frame {
namespace {

std::size_t digits_of_field(char field) {
  if (field == 'Y') return 4;
  return std::string_view("deHIMmSy").find(field) != std::string_view::npos ? 2 : 0;
}

}  // namespace

DigitRuns::DigitRuns(std::string_view format) {
  const std::string spelled =
      absl::StrReplaceAll({format.data(), format.size()}, {{"%%", "-"},
                                                           {"%F", "%Y-%m-%d"},
                                                           {"%D", "%m/%d/%y"},
                                                           {"%x", "%m/%d/%y"},
                                                           {"%R", "%H:%M"},
                                                           {"%T", "%H:%M:%S"},
                                                           {"%X", "%H:%M:%S"}});
  std::vector<std::size_t>* runs = &first_;
  std::size_t run_digits = 0;
  for (std::size_t at = 0; at < spelled.size(); ++at) {
    const std::size_t start = at;
    char field = 0;
    std::size_t digits = absl::ascii_isdigit(spelled[at]) ? 1 : 0;
    if (spelled[at] == '%') {
      at = std::min(spelled.find_first_not_of("EO*:0123456789", at + 1), spelled.size());
      field = spelled[at];
      digits = digits_of_field(field);
    }
    if (digits > 0 && run_digits == 0) runs->push_back(field == 'y' ? 2 : 1);
    if (digits > 0 && run_digits > 0) runs->back() = run_digits + digits;
    run_digits = digits == 0 ? 0 : run_digits + digits;
    const bool has_fraction = field == 'S' && at > start + 1;
    if (has_fraction || std::string_view("cfrsxXZz").find(field) != std::string_view::npos) {
      runs = &last_;
      last_.clear();
      run_digits = 0;
    }
  }
}

bool DigitRuns::are_whole_in(std::string_view text) const {
  absl::InlinedVector<std::size_t, 12> runs;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (!absl::ascii_isdigit(text[at])) continue;
    if (at == 0 || !absl::ascii_isdigit(text[at - 1])) runs.push_back(0);
    ++runs.back();
  }
  return runs.size() >= std::max(first_.size(), last_.size()) &&
         std::equal(first_.begin(), first_.end(), runs.begin(), std::less_equal()) &&
         std::equal(last_.rbegin(), last_.rend(), runs.rbegin(), std::less_equal());
}

}  // namespace farheap::frame
