#include "io/huge_code_pages.h"

#include <linux/mman.h>
#include <sys/mman.h>

#include "io/process.h"

// The linker option max-page-size aligns the starts of the code and of the constants. These sections align their ends.
asm(R"(
  .pushsection .code_end, "ax"
  .balign 0x200000
lomond_code_end:
  .byte 0
  .popsection
  .pushsection .constants_end, "a"
  .balign 0x200000
lomond_constants_end:
  .byte 0
  .popsection
)");

extern "C" const char lomond_code_end[];
extern "C" const char lomond_constants_end[];
extern "C" const char lomond_code_start[] asm("_init");

namespace lomond {

void map_code_with_huge_pages() {
  const std::size_t size = (lomond_code_end - lomond_code_start) / kHugePageSize * kHugePageSize;
  madvise(const_cast<char*>(lomond_code_end) - size, size, MADV_COLLAPSE);
  madvise(const_cast<char*>(lomond_constants_end) - kHugePageSize, kHugePageSize, MADV_COLLAPSE);
}

}  // namespace lomond
