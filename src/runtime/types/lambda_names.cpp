#include "runtime/types/lambda_names.hpp"

#include <vector>

#include "base/demangled.hpp"

namespace farheap::runtime {
namespace {

bool starts_lambda(std::string_view text) {
  return text.starts_with("{lambda(") || text.starts_with("$_");
}

}  // namespace

std::string without_lambda_scopes(std::string_view spelling) {
  /// A qualified name that is being copied, one for each open bracket.
  struct Name {
    std::size_t start = 0;
    bool is_in_lambda = false;
    bool is_in_call = false;
  };
  std::vector<Name> open(1);
  std::string result;
  for (; !spelling.empty(); spelling.remove_prefix(1)) {
    Name& name = open.back();
    name.is_in_lambda = name.is_in_lambda || starts_lambda(spelling);
    name.is_in_call = name.is_in_call || (name.is_in_lambda && spelling.starts_with("operator()"));
    if (name.is_in_call && spelling.starts_with("::")) {
      result.resize(name.start);
      result += "{lambda}";
      name = {name.start};
    }
    const char c = spelling.front();
    result += c;
    if (c == ',') name = {result.size()};
    if (c == '<' || c == '(' || c == '{') open.push_back({result.size()});
    if ((c == '>' || c == ')' || c == '}') && open.size() > 1) open.pop_back();
  }
  return result;
}

std::string comparable_name(const std::string& mangled) {
  const std::string spelling = demangled(mangled);
  const std::string shorter = without_lambda_scopes(spelling);
  return shorter == spelling ? mangled : shorter;
}

}  // namespace farheap::runtime
