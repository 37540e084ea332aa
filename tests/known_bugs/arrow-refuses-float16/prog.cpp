#include <farheap/farheap.hpp>
#include <iostream>

int main(int, char** argv) {
  const std::uint16_t half = 0x3e00;  // 1.5
  const float single = 1.5;
  const void* buffers[] = {nullptr, *argv[1] == 'e' ? static_cast<const void*>(&half) : &single};
  const auto release = [](auto* structure) { structure->release = nullptr; };
  ArrowSchema field{.format = argv[1], .name = "x", .release = release}, *fields = &field;
  ArrowSchema schema{.format = "+s", .n_children = 1, .children = &fields, .release = release};
  ArrowArray column{.length = 1, .n_buffers = 2, .buffers = buffers, .release = release},
      *columns = &column;
  ArrowArray array{.length = 1,
                   .n_buffers = 1,
                   .n_children = 1,
                   .buffers = buffers,
                   .children = &columns,
                   .release = release};
  try {
    std::cout << farheap::import_arrow(&schema, &array).columns[0].floats[0] << "\n";
  } catch (const farheap::Error& error) {
    std::cout << error.what() << "\n";
  }
}
