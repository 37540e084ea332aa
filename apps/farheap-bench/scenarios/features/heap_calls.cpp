// Calls on a whole heap. Only listing its objects should take longer as it grows.
#include "scenarios/features/sheet.hpp"

namespace farheap::bench {

void time_heap_calls(Sheet& sheet, const Subject& subject) {
  if (subject.threads > 1 || subject.object_bytes > kMaxChunkBytes) return;
  const std::string value(subject.object_bytes, 'v');
  for (const std::size_t objects : {(subject.objects / 10) + 1, subject.objects}) {
    sheet.begin({.name = "Heap", .object_bytes = subject.object_bytes, .objects = objects});
    std::optional<Heap> heap;
    const auto open = [&] { heap = Heap::open("calls", sheet.heap_options()); };
    sheet.single("open new", open);
    Ptr<std::string> last;
    for (std::size_t i = 0; i < objects; ++i) last = heap->make<std::string>(value);
    heap->flush();
    sheet.single("flush, clean", [&] { heap->flush(); }, 20);
    sheet.single("write one and flush", [&] { last.store(value), heap->flush(); }, 20);
    sheet.single("root, new", [&] { heap->root<int>("root"); });
    sheet.single("stats", [&] { (void)heap->stats(); }, 20);
    sheet.single("close", [&] { heap->close(); });
    sheet.single("reattach and read", [&] { open(), sheet.expect(last.load() == value); });
    sheet.streaming("for_each_object", [&] {
      std::size_t seen = 0;
      heap->for_each_object([&](ObjectId, std::string_view bytes) { seen += bytes == value; });
      sheet.expect(seen == objects);
    });
    sheet.single("destroy", [&] { heap->destroy(); });
  }
}

}  // namespace farheap::bench
