# liblomond_python.so is optional, so that the main binary does not depend on Python.
set(Python3_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter that runs Python strategies")
find_package(Python3 COMPONENTS Interpreter Development.Embed)
find_path(PYBIND11_INCLUDE_DIRECTORY pybind11/embed.h)
if(NOT Python3_FOUND OR NOT PYBIND11_INCLUDE_DIRECTORY)
  message(STATUS "Python strategies are disabled; they need python3-dev and pybind11-dev")
  return()
endif()

function(configure_python_plugin target)
  target_include_directories(${target} SYSTEM PRIVATE ${PYBIND11_INCLUDE_DIRECTORY})
  target_compile_definitions(${target} PRIVATE NDEBUG LOMOND_PYTHON_EXECUTABLE="${Python3_EXECUTABLE}")
  # The library is loaded with RTLD_GLOBAL, and its static libstdc++ must not replace that of extension modules.
  target_link_options(${target} PRIVATE LINKER:--exclude-libs,ALL)
  set_target_properties(${target} PROPERTIES CXX_VISIBILITY_PRESET hidden LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
endfunction()

set(plugin_sources bindings.cpp python_strategy.cpp source_digest.cpp)
add_library(lomond_python MODULE ${plugin_sources})
target_link_libraries(lomond_python PRIVATE Python3::Python)
configure_python_plugin(lomond_python)
lomond_embed_files(bindings.cpp python/loader.py)
lomond_embed_files(source_digest.cpp ${python_plugin_sources})

install(TARGETS lomond_python DESTINATION lib/lomond)
set(python_plugin_version ${Python3_VERSION_MAJOR}.${Python3_VERSION_MINOR} PARENT_SCOPE)

# The plugin of a wheel, for any interpreter. That interpreter or the program loads libpython first.
set(WHEEL_PYTHON ${Python3_EXECUTABLE} CACHE FILEPATH "The interpreter for which the target wheel builds")
execute_process(COMMAND ${WHEEL_PYTHON} -c "import sysconfig; print(sysconfig.get_path('include'), end='')"
                OUTPUT_VARIABLE wheel_include_directory)
add_library(lomond_wheel_plugin MODULE EXCLUDE_FROM_ALL ${plugin_sources})
target_include_directories(lomond_wheel_plugin SYSTEM PRIVATE ${wheel_include_directory})
configure_python_plugin(lomond_wheel_plugin)
add_custom_target(wheel COMMAND ${WHEEL_PYTHON} ${PROJECT_SOURCE_DIR}/scripts/write_wheel.py ${PROJECT_VERSION}
                  $<TARGET_FILE:lomond> $<TARGET_FILE:lomond_wheel_plugin> ${CMAKE_BINARY_DIR})
add_dependencies(wheel lomond lomond_wheel_plugin)
