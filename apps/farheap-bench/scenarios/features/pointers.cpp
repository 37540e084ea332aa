// Ptr, UniquePtr and SharedPtr, beside the standard smart pointers.
#include <memory>

#include "farheap/owned.hpp"
#include "farheap/shared_ptr.hpp"
#include "farheap/unique_ptr.hpp"
#include "scenarios/features/sheet.hpp"

namespace farheap::bench {
namespace {

using Text = std::string;

void time_plain(Sheet& sheet, const Text& value) {
  std::vector<Ptr<Text>> far(sheet.subject().objects);
  std::vector<std::unique_ptr<Text>> near(far.size());
  const auto is_value = [&](const auto& text) {
    sheet.expect(text.size() == value.size() && text.front() == value.front());
  };
  const auto touch = [](Text& text) { ++text.back(); };
  const auto read = [&](std::size_t i) { is_value(*far[i].read()); };
  const auto read_near = [&](std::size_t i) { is_value(*near[i]); };
  const auto write = [&](std::size_t i) {
    auto guard = far[i].write();
    ++(*guard).back();
  };

  sheet.once(
      "make", [&](std::size_t i) { far[i] = sheet.heap().make<Text>(value); },
      [&](std::size_t i) { near[i] = std::make_unique<Text>(value); });
  sheet.heap().flush();
  sheet.cached("read", read, read_near);
  sheet.repeated("read", read, read_near);
  sheet.repeated(
      "load", [&](std::size_t i) { is_value(far[i].load()); },
      [&](std::size_t i) { is_value(Text(*near[i])); });
  sheet.repeated(
      "is_local", [&](std::size_t i) { (void)far[i].is_local(); },
      [&](std::size_t i) { is_value(*near[i]); });
  sheet.repeated("write", write, [&](std::size_t i) { touch(*near[i]); });
  sheet.repeated(
      "store", [&](std::size_t i) { far[i].store(value); },
      [&](std::size_t i) { *near[i] = value; });
  sheet.repeated(
      "update", [&](std::size_t i) { far[i].update(touch); },
      [&](std::size_t i) { touch(*near[i]); });
  sheet.reopen();
  sheet.fetching("read", read);
  sheet.fetching("write and evict", [&](std::size_t i) { write(i), far[i].evict(); });
  sheet.reopen();
  sheet.streaming("read in order", [&] {
    for (std::size_t i = 0; i < far.size(); ++i) read(i);
  });
  sheet.reopen();
  sheet.streaming("prefetch and read", [&] {
    constexpr std::size_t kAhead = 64;
    for (std::size_t i = 0; i < far.size(); read(i++)) {
      if (i % kAhead == 0)
        prefetch(std::span(far).subspan(i, std::min(2 * kAhead, far.size() - i)));
    }
  });
  sheet.once(
      "free", [&](std::size_t i) { far[i].free(); }, [&](std::size_t i) { near[i].reset(); });
}

// The life of an owner: made, read, and dropped.
template <class Far, class Near>
void time_owners(Sheet& sheet, std::vector<Far>& far, std::vector<Near>& near) {
  sheet.repeated(
      "read", [&](std::size_t i) { sheet.expect((*far[i].read()).front() == 'v'); },
      [&](std::size_t i) { sheet.expect(near[i]->front() == 'v'); });
  sheet.once(
      "reset", [&](std::size_t i) { far[i].reset(); }, [&](std::size_t i) { near[i].reset(); });
}

void time_unique(Sheet& sheet, const Text& value) {
  std::vector<UniquePtr<Text>> far(sheet.subject().objects);
  std::vector<std::unique_ptr<Text>> near(far.size());
  sheet.once(
      "make", [&](std::size_t i) { far[i] = farheap::make_unique<Text>(sheet.heap(), value); },
      [&](std::size_t i) { near[i] = std::make_unique<Text>(value); });
  time_owners(sheet, far, near);
}

void time_shared(Sheet& sheet, const Text& value) {
  std::vector<SharedPtr<Text>> far(sheet.subject().objects);
  std::vector<std::shared_ptr<Text>> near(far.size());
  sheet.once(
      "make", [&](std::size_t i) { far[i] = farheap::make_shared<Text>(sheet.heap(), value); },
      [&](std::size_t i) { near[i] = std::make_shared<Text>(value); });
  sheet.heap().flush();  // Or the rows below would be charged for saving the objects.
  const auto copy_near = [&](std::size_t i) { sheet.expect(std::shared_ptr(near[i]) != nullptr); };
  sheet.repeated(
      "copy", [&](std::size_t i) { sheet.expect(static_cast<bool>(SharedPtr(far[i]))); },
      copy_near);
  sheet.once(
      "set and reset a field", [&](std::size_t i) { Owned<SharedField<Text>>(far[i]).reset(); },
      copy_near);
  std::vector<SharedField<Text>> fields(far.begin(), far.end());
  sheet.heap().flush();
  sheet.once(
      "share a field", [&](std::size_t i) { sheet.expect(static_cast<bool>(fields[i].share())); },
      copy_near);
  fields.clear();
  sheet.heap().flush();
  time_owners(sheet, far, near);
}

}  // namespace

void time_pointers(Sheet& sheet, const Subject& subject) {
  const Text value(subject.object_bytes, 'v');
  sheet.begin(subject.named("Ptr", "std::unique_ptr"));
  time_plain(sheet, value);
  sheet.begin(subject.named("UniquePtr", "std::unique_ptr"));
  time_unique(sheet, value);
  sheet.begin(subject.named("SharedPtr", "std::shared_ptr"));
  time_shared(sheet, value);
}

}  // namespace farheap::bench
