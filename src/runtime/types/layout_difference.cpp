// Walks two layouts side by side.
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "base/demangled.hpp"
#include "runtime/types/lambda_names.hpp"
#include "runtime/types/layout.hpp"
#include "runtime/types/standard_names.hpp"

namespace farheap::runtime {
namespace {

class LayoutComparison {
 public:
  using Difference = std::optional<std::string>;

  LayoutComparison(const Layout& stored, const Layout& wanted, Renaming renaming)
      : stored_(stored), wanted_(wanted), renaming_(renaming) {}

  /// `path` leads from the root's type to these two.
  Difference compare(std::size_t stored, std::size_t wanted, const std::string& path) {
    const std::optional<std::size_t> was_as = stored_[stored].stored_as;
    const std::optional<std::size_t> is_as = wanted_[wanted].stored_as;
    if (was_as && is_as) std::tie(stored, wanted) = std::tuple(*was_as, *is_as);
    if (!visited_.emplace(stored, wanted, false).second) return std::nullopt;
    const Type& old = stored_[stored];
    const Type& now = wanted_[wanted];
    if (!is_same_sort(old, now)) return differs(path, stored_.spell(stored), wanted_.spell(wanted));
    if (old.kind == Kind::kIncomplete || now.kind == Kind::kIncomplete) return std::nullopt;
    if (old.kind == Kind::kCodec) return compare_pointers(stored, wanted, path);
    if (old.kind == Kind::kEnum) return compare_enumerators(old, now, path);
    // Up to 0.5, what an atomic `Ptr` leads to was not seen.
    const bool hides_parts = old.kind == Kind::kOpaque && (old.parts.empty() || now.parts.empty());
    if (old.kind == now.kind && !hides_parts) {
      if (Difference found = compare_parts(old, now, path)) return found;
    }
    if (old.size != now.size) return differs(path, storage_of(old), storage_of(now));
    if (old.kind == Kind::kFieldCodec) return std::nullopt;
    if (!old.details.empty() && !now.details.empty() && old.details != now.details) {
      if (old.kind == Kind::kFloat)
        return differs(path, "a float of format " + old.details, "one of format " + now.details);
      return differs(path, "laid out as " + old.details,
                     "laid out as " + now.details + " (a dot is a byte of padding)");
    }
    return std::nullopt;
  }

 private:
  using Kind = Layout::Kind;
  using Part = Layout::Part;
  using Type = Layout::Type;

  static bool is_class(const Type& type) {
    return type.kind == Kind::kStruct || type.kind == Kind::kNameless || type.kind == Kind::kOpaque;
  }
  static std::string storage_of(const Type& type) {
    return type.size == 0 ? "stored part by part" : fmt::format("{} bytes long", type.size);
  }
  static std::string differs(const std::string& what, const std::string& old,
                             const std::string& now) {
    return fmt::format("{} was {}, and is now {}", what, old, now);
  }
  static std::string path_to(const Type& type, std::size_t index, const std::string& path) {
    const std::string& name = type.parts[index].name;
    if (!name.empty()) return fmt::format("{}.{}", path, name);
    if (type.kind == Kind::kFarPointer) return fmt::format("(*{})", path);
    if (is_class(type) || type.parts.size() > 1) return fmt::format("{}.<{}>", path, index);
    const bool has_elements =
        type.kind == Kind::kArray || (type.kind == Kind::kStandard && type.name != "optional");
    return has_elements ? path + "[]" : path;
  }

  // A codec is the program's, whatever its type.
  bool may_rename(const Type& type) const {
    return renaming_ == Renaming::kAllowed &&
           (type.kind == Kind::kCodec || !is_wholly_standard(type.name));
  }

  // A type that is not seen in full is known mostly by its name.
  bool is_same_sort(const Type& old, const Type& now) const {
    const bool same_name = old.name == now.name ||
                           (may_rename(old) && may_rename(now) &&
                            (old.kind == Kind::kCodec || have_same_units(old.name, now.name))) ||
                           comparable_name(old.name) == comparable_name(now.name);
    if (old.kind == Kind::kIncomplete || now.kind == Kind::kIncomplete) return same_name;
    if (old.kind != now.kind) return is_class(old) && is_class(now) && same_name;
    switch (old.kind) {
      case Kind::kStruct:
      case Kind::kFieldCodec:
        return true;
      case Kind::kNameless:
      case Kind::kOpaque:
      case Kind::kCodec:
        return same_name;
      case Kind::kEnum:
        return same_name && old.size == now.size;
      case Kind::kStandard:
      case Kind::kFarPointer:
        return old.name == now.name && old.parts.size() == now.parts.size();
      default:
        return old.size == now.size;
    }
  }

  Difference compare_parts(const Type& old, const Type& now, const std::string& path) {
    const std::size_t shared = std::min(old.parts.size(), now.parts.size());
    for (std::size_t i = 0; i < shared; ++i) {
      const Part& was = old.parts[i];
      const Part& is = now.parts[i];
      const bool named = !was.name.empty() && !is.name.empty();
      if (named && was.name != is.name) {
        return differs(fmt::format("field {} of {}", i + 1, path), was.name, is.name);
      }
      const std::string inner = path_to(now, i, path);
      if (Difference found = compare(was.type, is.type, inner)) return found;
      if (!named && is_another_type(old, now, i)) {
        return differs(inner, stored_.spell(was.type), wanted_.spell(is.type));
      }
      if (named && old.size != 0 && now.size != 0 && was.offset != is.offset) {
        return differs(inner, fmt::format("at offset {}", was.offset),
                       fmt::format("at offset {}", is.offset));
      }
    }
    if (now.parts.size() > shared) return path_to(now, shared, path) + " is new";
    if (old.parts.size() > shared) return path_to(old, shared, path) + " is gone";
    return std::nullopt;
  }

  // Where parts have no names, those of their types tell them apart. A type may get a new name,
  // unless that is all that an alternative is known by, but may not change places with another.
  bool is_another_type(const Type& old, const Type& now, std::size_t index) const {
    const auto was = [&](std::size_t i) {
      return without_lambda_scopes(stored_.spell(old.parts[i].type));
    };
    const auto is = [&](std::size_t i) {
      return without_lambda_scopes(wanted_.spell(now.parts[i].type));
    };
    if (was(index) == is(index)) return false;
    if (old.name == "variant" && renaming_ == Renaming::kRefused) return true;
    for (std::size_t i = 0; i < std::min(old.parts.size(), now.parts.size()); ++i) {
      if (is(i) == was(index) && is(i) != was(i)) return true;
    }
    return false;
  }

  // Enumerators may come, go or be renamed, but one that stays must keep its value.
  static Difference compare_enumerators(const Type& old, const Type& now, const std::string& path) {
    using Values = std::map<std::string, std::string>;
    const auto values_of = [](const Type& type) -> Values {
      return absl::StrSplit(type.details, absl::ByAnyChar(",="), absl::SkipEmpty());
    };
    const Values before = values_of(old);
    for (const auto& [name, value] : values_of(now)) {
      const auto was = before.find(name);
      if (was == before.end() || was->second == value) continue;
      return differs(fmt::format("the enumerator {} of {}", name, path), was->second, value);
    }
    return std::nullopt;
  }

  // A `Codec` answers for the fields of its type, but not for the objects that they point to.
  Difference compare_pointers(std::size_t stored, std::size_t wanted, const std::string& path) {
    if (!visited_.emplace(stored, wanted, true).second) return std::nullopt;
    const Type& old = stored_[stored];
    const Type& now = wanted_[wanted];
    if (old.kind != now.kind) return std::nullopt;
    if (old.kind == Kind::kFarPointer) return compare_parts(old, now, path);
    for (std::size_t i = 0; i < now.parts.size(); ++i) {
      const Part* was = counterpart(old, now, i);
      if (was == nullptr) continue;
      const std::string inner = path_to(now, i, path);
      if (Difference found = compare_pointers(was->type, now.parts[i].type, inner)) return found;
    }
    return std::nullopt;
  }

  static const Part* counterpart(const Type& old, const Type& now, std::size_t index) {
    const std::string& name = now.parts[index].name;
    if (name.empty()) return old.parts.size() == now.parts.size() ? &old.parts[index] : nullptr;
    const auto found = std::ranges::find(old.parts, name, &Part::name);
    return found == old.parts.end() ? nullptr : &*found;
  }

  const Layout& stored_;
  const Layout& wanted_;
  Renaming renaming_;
  /// Pairs of types, and whether only their pointers were compared.
  std::set<std::tuple<std::size_t, std::size_t, bool>> visited_;
};

}  // namespace

std::optional<std::string> find_difference(const Layout& stored, const Layout& wanted,
                                           Renaming renaming) {
  const Layout::Type& root = wanted[0];
  const bool coded = root.kind == Layout::Kind::kCodec || root.kind == Layout::Kind::kFieldCodec;
  return LayoutComparison(stored, wanted, renaming)
      .compare(0, 0, coded ? demangled(root.name) : wanted.spell(0));
}

}  // namespace farheap::runtime
